#pragma once

#include <boost/describe.hpp>
#include <boost/mp11/algorithm.hpp>

#include "control/json.hpp"
#include "telemetry/alerts.hpp"

namespace ridgecast::telemetry {

BOOST_DESCRIBE_STRUCT(PoleStatus, (), (id, label, is_local, is_silent, report, report_age))
BOOST_DESCRIBE_STRUCT(Alert, (), (pole, is_critical, message))

inline void to_json(Json& json, ReleaseState state) {
  json = boost::describe::enum_to_string(state, "unknown");
}

template <typename Struct,
          typename Members = boost::describe::describe_members<Struct, boost::describe::mod_public>>
void to_json(Json& json, const Struct& value) {
  boost::mp11::mp_for_each<Members>(
      [&](auto member) { json[member.name] = value.*member.pointer; });
}

}  // namespace ridgecast::telemetry
