#include "toml/toml_value.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "survey/input_file.hpp"

namespace ridgecast {

toml::table parse_toml(std::string_view text, const std::filesystem::path& path) {
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    throw_invalid_input("{}: line {}: {}", path.string(), error.source().begin.line,
                        error.description());
  }
}

toml::table load_toml_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_input_file(path);
  if (!text) throw_invalid_input("{}: {}", path.string(), text.error().message);
  return parse_toml(*text, path);
}

void TomlValue::throw_error(std::string_view problem) const {
  throw_invalid_input("{}: line {}: '{}' {}", source_.path ? *source_.path : "input", get_line(),
                      key_, problem);
}

const toml::node& TomlValue::get_node() const {
  if (node_ == nullptr) throw_error("is required");
  return *node_;
}

TomlValue TomlValue::operator[](std::string_view key) const {
  if (node_ != nullptr && !node_->is_table()) throw_error("must be a table");
  const toml::node* member = node_ != nullptr ? node_->as_table()->get(key) : nullptr;
  return {member, key_.empty() ? std::string(key) : fmt::format("{}.{}", key_, key),
          member != nullptr ? member->source() : source_};
}

void TomlValue::check_keys(const std::vector<std::string_view>& known_keys) const {
  if (node_ == nullptr) return;
  if (!node_->is_table()) throw_error("must be a table");
  for (const auto& [key, value] : *node_->as_table()) {
    if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
    (*this)[key.str()].throw_error(
        fmt::format("is an unknown key; expected one of: {}", fmt::join(known_keys, ", ")));
  }
}

void TomlValue::check_exclusive_keys(std::initializer_list<std::string_view> keys) const {
  std::string_view first_key;
  for (const std::string_view key : keys) {
    const TomlValue member = (*this)[key];
    if (!member) continue;
    if (!first_key.empty()) member.throw_error(fmt::format("cannot be used with '{}'", first_key));
    first_key = key;
  }
}

std::vector<TomlValue> TomlValue::get_elements() const {
  if (node_ == nullptr) return {};
  if (node_->is_table()) throw_error(fmt::format("must be an array; write [[{}]]", key_));
  if (!node_->is_array()) throw_error("must be an array");
  std::vector<TomlValue> elements;
  for (const toml::node& element : *node_->as_array()) {
    elements.push_back({&element, key_, element.source()});
  }
  return elements;
}

std::string TomlValue::get_string() const {
  const auto* text = get_node().as_string();
  if (text == nullptr || text->get().empty()) throw_error("must be a non-empty string");
  return text->get();
}

bool TomlValue::get_boolean() const {
  if (!get_node().is_boolean()) throw_error("must be true or false");
  return get_node().as_boolean()->get();
}

double TomlValue::get_number(NumberRange range) const {
  if (!get_node().is_number()) throw_error("must be a number");
  const double value = node_->is_integer() ? static_cast<double>(node_->as_integer()->get())
                                           : node_->as_floating_point()->get();
  if (!(value >= range.min && value <= range.max)) {
    throw_error(fmt::format("must be between {} and {}, not {}", range.min, range.max, value));
  }
  return value;
}

std::int64_t TomlValue::get_integer(NumberRange range) const {
  const double value = get_number(range);
  const std::optional<std::int64_t> integer = node_->value<std::int64_t>();
  if (!integer) throw_error(fmt::format("must be an integer, not {}", value));
  return *integer;
}

std::pair<double, double> TomlValue::get_pair(NumberRange range) const {
  const auto* array = get_node().as_array();
  if (array == nullptr || array->size() != 2) throw_error("must be an array of two numbers");
  const std::vector<TomlValue> elements = get_elements();
  return {elements[0].get_number(range), elements[1].get_number(range)};
}

std::size_t TomlValue::get_choice(const std::vector<std::string_view>& choices) const {
  const std::string text = get_string();
  const auto found = std::ranges::find(choices, text);
  if (found == choices.end()) {
    throw_error(fmt::format(R"(must be "{}", not "{}")", fmt::join(choices, R"(" or ")"), text));
  }
  return found - choices.begin();
}

}  // namespace ridgecast
