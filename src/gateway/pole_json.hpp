#pragma once

#include <boost/describe.hpp>
#include <boost/mp11/algorithm.hpp>

#include "control/json.hpp"
#include "telemetry/alert_history.hpp"
#include "telemetry/path_diagnosis.hpp"
#include "telemetry/site_audience.hpp"

namespace ridgecast::telemetry {

BOOST_DESCRIBE_STRUCT(PoleStatus, (),
                      (id, label, position, is_local, is_silent, has_route, is_dead, is_cut_off,
                       is_stale, wakes_in, report, report_age, feeds, key_expires_at))
BOOST_DESCRIBE_STRUCT(StageSummary, (), (name, title, counts))
BOOST_DESCRIBE_STRUCT(SiteAudience, (), (total, stages))
BOOST_DESCRIBE_STRUCT(Alert, (), (pole, cause, is_critical, message))

inline void to_json(Json& json, ReleaseState state) {
  json = boost::describe::enum_to_string(state, "unknown");
}

inline void to_json(Json& json, LimitCause cause) {
  json = boost::describe::enum_to_string(cause, "unknown");
}

inline void to_json(Json& json, AlertCause cause) {
  json = boost::describe::enum_to_string(cause, "unknown");
}

template <typename Struct,
          typename Members = boost::describe::describe_members<Struct, boost::describe::mod_public>>
void to_json(Json& json, const Struct& value) {
  boost::mp11::mp_for_each<Members>(
      [&](auto member) { json[member.name] = value.*member.pointer; });
}

}  // namespace ridgecast::telemetry

namespace ridgecast::audience {
// nlohmann::json finds it by argument-dependent lookup.
using telemetry::to_json;
}  // namespace ridgecast::audience
