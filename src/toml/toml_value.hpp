#pragma once

#include <toml++/toml.h>

#include <boost/describe.hpp>
#include <boost/mp11/algorithm.hpp>
#include <filesystem>

#include "base/time.hpp"
#include "runtime/failure.hpp"

namespace ridgecast {

/// `path` names the file in errors. Both throw Failure (invalid_input).
toml::table parse_toml(std::string_view text, const std::filesystem::path& path);
toml::table load_toml_file(const std::filesystem::path& path);

/// Inclusive limits of a number, in the unit of its key.
struct NumberRange {
  double min = 0;
  double max = 0;
};

/// A value of a TOML file, possibly absent. Each failed conversion throws a Failure that
/// names the key and its line.
class TomlValue {
 public:
  explicit TomlValue(const toml::table& root) : node_(&root), source_(root.source()) {}

  explicit operator bool() const { return node_ != nullptr; }
  bool is_string() const { return node_ != nullptr && node_->is_string(); }
  bool is_array() const { return node_ != nullptr && node_->is_array(); }
  std::size_t get_line() const { return source_.begin.line; }
  [[noreturn]] void throw_error(std::string_view problem) const;

  /// Returns a member of this table. The members of an absent table are absent.
  TomlValue operator[](std::string_view key) const;
  /// Throws unless the value is absent or is a table whose keys are all in `known_keys`.
  void check_keys(const std::vector<std::string_view>& known_keys) const;
  /// Throws if the table has more than one of `keys`.
  void check_exclusive_keys(std::initializer_list<std::string_view> keys) const;

  /// An absent array has no elements.
  std::vector<TomlValue> get_elements() const;
  std::string get_string() const;
  bool get_boolean() const;
  double get_number(NumberRange range) const;
  std::int64_t get_integer(NumberRange range) const;
  std::pair<double, double> get_pair(NumberRange range) const;
  /// Returns the index of this string in `choices`.
  std::size_t get_choice(const std::vector<std::string_view>& choices) const;

  template <typename Enumeration>
  Enumeration get_enumerator() const {
    std::vector<std::string_view> names;
    boost::mp11::mp_for_each<boost::describe::describe_enumerators<Enumeration>>(
        [&](auto enumerator) { names.emplace_back(enumerator.name); });
    return static_cast<Enumeration>(get_choice(names));
  }

  // These leave `output` unchanged if the value is absent.
  void read_boolean(bool& output) const {
    if (*this) output = get_boolean();
  }
  void read_number(double& output, NumberRange range) const {
    if (*this) output = get_number(range);
  }
  void read_integer(std::integral auto& output, NumberRange range) const {
    if (*this) output = get_integer(range);
  }
  /// The unit is milliseconds if the key ends in "_ms", otherwise seconds.
  void read_duration(Duration& output, NumberRange range) const {
    if (*this) output = from_seconds(get_number(range) / (key_.ends_with("_ms") ? 1000 : 1));
  }

 private:
  TomlValue(const toml::node* node, std::string key, toml::source_region source)
      : node_(node), key_(std::move(key)), source_(std::move(source)) {}
  const toml::node& get_node() const;

  const toml::node* node_;
  std::string key_;
  toml::source_region source_;  ///< Of the enclosing table if the value is absent.
};

}  // namespace ridgecast
