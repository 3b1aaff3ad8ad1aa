#pragma once

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "testbed/scenario/site_plan.hpp"

/// JSON conversion of the structures that Boost.Describe lists. A Duration is an integer count of
/// microseconds, and Bytes are a hexadecimal string.
namespace ridgecast::testbed {

namespace detail {
template <typename Value>
concept Optional = boost::mp11::mp_similar<Value, std::optional<int>>::value;
template <typename Value>
concept Vector = boost::mp11::mp_similar<Value, std::vector<int>>::value;
template <typename Value>
concept Record = boost::describe::has_describe_members<Value>::value;

/// Boost.JSON 1.81 converts described structures too, but not those with a base class.
template <Record Value>
void visit_members(auto visit) {
  using namespace boost::describe;
  boost::mp11::mp_for_each<describe_members<Value, mod_public | mod_inherited>>(visit);
}

/// Returns true for the members of a plan that older histories lack. Their defaults describe those.
inline bool is_later_member(std::string_view name) {
  return name == "doze" || name == "obey_ratio" || name == "inactivity" ||
         name == "backbone_channel_count" || name == "pole_channels" ||
         name == "access_2ghz_channel_count" || name == "access_2ghz_unicast_mbps" ||
         name == "capture_ratio" || name == "capture_miss" || name == "rate_steps" ||
         name == "thinned_kbps" || name == "part_count";
}

/// Returns true for the optional members that most events lack. They are omitted instead of null.
constexpr bool is_sparse_member(std::string_view name) {
  return name == "thinned_digest" || name == "start_offset" || name == "end_offset" ||
         name == "playback_rate";
}
}  // namespace detail

/// A structure's members are added to those that `output` already has.
template <typename Value>
void write_json(const Value& value, boost::json::value& output) {
  if constexpr (std::is_same_v<Value, Duration>) {
    output = value.count();
  } else if constexpr (std::is_same_v<Value, Bytes>) {
    boost::algorithm::hex(value, std::back_inserter(output.emplace_string()));
  } else if constexpr (detail::Optional<Value>) {
    if (value) write_json(*value, output);
  } else if constexpr (detail::Vector<Value>) {
    boost::json::array& array = output.emplace_array();
    for (const auto& element : value) write_json(element, array.emplace_back(nullptr));
  } else if constexpr (detail::Record<Value>) {
    boost::json::object& object =
        output.is_object() ? output.get_object() : output.emplace_object();
    detail::visit_members<Value>([&](auto member) {
      if constexpr (detail::is_sparse_member(decltype(member)::name)) {
        if (!(value.*member.pointer)) return;
      }
      write_json(value.*member.pointer, object[member.name]);
    });
  } else {
    boost::json::value_from(value, output);
  }
}

/// Throws std::exception for a value of the wrong type or a missing member, except that a missing
/// flag or optional keeps its default.
template <typename Value>
void read_json(const boost::json::value& input, Value& value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    value = Duration(input.to_number<Duration::rep>());
  } else if constexpr (std::is_same_v<Value, Bytes>) {
    boost::algorithm::unhex(input.as_string(), std::back_inserter(value));
  } else if constexpr (detail::Optional<Value>) {
    if (!input.is_null()) read_json(input, value.emplace());
  } else if constexpr (detail::Vector<Value>) {
    value.clear();
    for (const auto& element : input.as_array()) read_json(element, value.emplace_back());
  } else if constexpr (detail::Record<Value>) {
    detail::visit_members<Value>([&](auto member) {
      const boost::json::value* field = input.as_object().if_contains(member.name);
      using Member = std::remove_reference_t<decltype(value.*member.pointer)>;
      if (field == nullptr && (std::is_same_v<Member, bool> || detail::Optional<Member>)) return;
      if (field == nullptr && detail::is_later_member(member.name)) return;
      if (field == nullptr) throw std::runtime_error(std::string("missing key ") + member.name);
      read_json(*field, value.*member.pointer);
    });
  } else {
    value = boost::json::value_to<Value>(input);
  }
}

template <typename Value>
boost::json::value to_json_value(const Value& value) {
  boost::json::value output;
  write_json(value, output);
  return output;
}

template <typename Value>
std::string encode_json(const Value& value) {
  return boost::json::serialize(to_json_value(value));
}

template <typename Value>
Value decode_json(std::string_view text) {
  Value value;
  read_json(boost::json::parse(text), value);
  return value;
}

}  // namespace ridgecast::testbed
