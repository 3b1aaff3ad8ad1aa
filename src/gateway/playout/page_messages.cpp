#include "gateway/playout/page_messages.hpp"

#include <fmt/format.h>

#include <boost/describe.hpp>

#include "control/json.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::player {
BOOST_DESCRIBE_ENUM(ViewerState, idle, starting, playing, stalled, paused)
}

namespace ridgecast::gateway {
namespace {

constexpr std::int64_t kMaxReportedMs = 60'000;
constexpr double kMaxSessionMs = 1e9;

/// Returns `fallback` if `key` is absent, and clamps any other number.
std::int64_t read_number(const Json& json, const char* key, std::int64_t fallback, std::int64_t low,
                         std::int64_t high) {
  return static_cast<std::int64_t>(std::clamp(json.value(key, static_cast<double>(fallback)),
                                              static_cast<double>(low), static_cast<double>(high)));
}

/// A name comes from the page's URL, so an invalid one becomes "/", which is not found.
ndn::Name read_name(const Json& json) {
  return ndn::Name::parse_uri(json.get<std::string>()).value_or(ndn::Name());
}

Subscription read_subscription(const Json& json) {
  Subscription subscription{.name = read_name(json.at("name"))};
  if (json.contains("revision"))
    subscription.revision = read_number(json, "revision", 0, 0, UINT32_MAX);
  if (json.contains("segment_count"))
    subscription.segment_count = read_number(json, "segment_count", 0, 0, UINT32_MAX);
  subscription.is_live = json.value("is_live", true);
  subscription.has_played_live = json.value("has_played_live", false);
  subscription.max_layer_count = read_number(json, "max_layers", kMaxLayerCount, 1, kMaxLayerCount);
  subscription.received_layer_count = read_number(json, "received_layers", 0, 0, kMaxLayerCount);
  subscription.accepts_sound_only = json.value("accepts_sound_only", false);
  subscription.is_sound_only = json.value("is_sound_only", false);
  subscription.prefers_sound_only = json.value("prefers_sound_only", false);
  subscription.accepts_thinned = json.value("accepts_thinned", false);
  subscription.accepts_fallback = json.value("accepts_fallback", false);
  subscription.has_played_parts = json.value("has_played_parts", false);
  if (json.contains("copies")) {
    const Json& copies = json["copies"];
    subscription.copies = {
        copies.at("id"),
        static_cast<SegmentNumber>(read_number(copies, "first", 0, 0, kMaxSegmentNumber)),
        copies.at("layers")};
  }
  return subscription;
}

Json write_subscription(const Subscription& subscription) {
  Json json{{"name", subscription.name},
            {"is_live", subscription.is_live},
            {"max_layers", subscription.max_layer_count},
            {"received_layers", subscription.received_layer_count}};
  if (subscription.revision) json["revision"] = *subscription.revision;
  if (subscription.segment_count) json["segment_count"] = *subscription.segment_count;
  if (subscription.has_played_live) json["has_played_live"] = true;
  if (subscription.accepts_sound_only) json["accepts_sound_only"] = true;
  if (subscription.is_sound_only) json["is_sound_only"] = true;
  if (subscription.prefers_sound_only) json["prefers_sound_only"] = true;
  if (subscription.accepts_thinned) json["accepts_thinned"] = true;
  if (subscription.accepts_fallback) json["accepts_fallback"] = true;
  if (subscription.has_played_parts) json["has_played_parts"] = true;
  if (const StoredCopies& copies = subscription.copies; !copies.layer_counts.empty())
    json["copies"] = {
        {"id", copies.stream}, {"first", copies.first}, {"layers", copies.layer_counts}};
  return json;
}

player::SessionOutcome read_outcome(const Json& json) {
  const auto read_element = [&](std::size_t index) {
    return std::clamp(json.at(index).get<double>(), 0.0, kMaxSessionMs);
  };
  const int flags = static_cast<int>(read_element(3));
  return {read_element(0), read_element(1), read_element(2),
          (flags & player::SessionOutcome::kStartedFlag) != 0,
          (flags & player::SessionOutcome::kRefusedFlag) != 0};
}

Json write_outcome(const player::SessionOutcome& outcome) {
  Json json;
  for (int index = 0; index < player::SessionOutcome::kElementCount; ++index)
    json.push_back(std::lround(outcome.get_element(index)));
  return json;
}

PageMessage read_page_message(const Json& json) {
  PageMessage message;
  player::PlayerStatus& status = message.status;
  const std::string state = json.at("state");
  if (!boost::describe::enum_from_string(state.c_str(), status.state))
    throw_invalid_input("state must be idle, starting, playing, stalled or paused");
  status.request_id = static_cast<int>(read_number(json, "request", 0, 0, INT32_MAX));
  status.next_segment = static_cast<int>(read_number(json, "segment", player::kDefaultSegment,
                                                     player::kDefaultSegment, kMaxSegmentNumber));
  status.next_quarter =
      static_cast<int>(read_number(json, "quarter", 0, 0, SegmentSlice::kQuarterCount - 1));
  status.buffered_time = static_cast<double>(read_number(json, "buffer_ms", 0, 0, kMaxReportedMs));
  status.waited_time = static_cast<double>(read_number(json, "waited_ms", 0, 0, kMaxReportedMs));
  status.silence_time = static_cast<double>(read_number(json, "silence_ms", 0, 0, kMaxReportedMs));
  if (json.contains("watch")) message.subscription = read_subscription(json["watch"]);
  if (json.contains("catalog")) message.catalog_tag = json["catalog"].get<std::string>();
  if (json.contains("session")) message.session = read_outcome(json["session"]);
  for (const Json& ended : json.value("ended", Json::array()))
    message.ended_sessions.push_back({read_name(ended.at(0)), read_outcome(ended.at(1))});
  if (message.ended_sessions.size() > player::SessionMeter::kMaxEndedCount) {
    throw_invalid_input("ended has at most {} sessions", player::SessionMeter::kMaxEndedCount);
  }
  return message;
}

}  // namespace

unsigned StoredCopies::get_layer_count(SegmentKey key) const {
  if (key.stream != stream || key.segment < first || key.segment - first >= layer_counts.size())
    return 0;
  return std::clamp<int>(layer_counts[key.segment - first] - '0', 0, kMaxLayerCount);
}

std::string encode_page_message(const PageMessage& message) {
  const player::PlayerStatus& status = message.status;
  Json json{{"state", boost::describe::enum_to_string(status.state, "")}};
  if (status.state != player::ViewerState::idle) {
    json.update({{"request", status.request_id},
                 {"segment", status.next_segment},
                 {"buffer_ms", std::lround(status.buffered_time)},
                 {"waited_ms", std::lround(status.waited_time)}});
    if (status.next_quarter > 0) json["quarter"] = status.next_quarter;
    if (message.session) json["session"] = write_outcome(*message.session);
  }
  if (status.silence_time > 0) json["silence_ms"] = std::lround(status.silence_time);
  for (const auto& [name, outcome] : message.ended_sessions)
    json["ended"].push_back(Json::array({name, write_outcome(outcome)}));
  if (message.subscription) json["watch"] = write_subscription(*message.subscription);
  if (message.catalog_tag) json["catalog"] = *message.catalog_tag;
  return format_json(json);
}

Result<PageMessage> decode_page_message(std::string_view text) {
  if (text.size() > kMaxPageMessageSize) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("a message has at most {} bytes", kMaxPageMessageSize));
  }
  try {
    return read_page_message(Json::parse(text));
  } catch (const std::exception& error) {
    return make_error(ErrorCode::invalid_input, error.what());
  }
}

std::string encode_pole_message(const PongMessage& /*message*/) { return R"({"type":"pong"})"; }

std::string encode_pole_message(const StreamMessage& message) {
  return format_json(
      {{"type", "stream"},
       {"request", message.request_id},
       {"is_sound_only", message.is_sound_only},
       {"stream", describe_stream(message.stream, message.start_segment,
                                  message.published_segment_count, message.live_position)}});
}

std::string encode_pole_message(const SegmentMessage& message) {
  const SegmentSlice slice = message.playback.slice;
  const std::string quarters =
      slice.is_whole()
          ? ""
          : fmt::format(R"(,"quarters":[{},{}]{})", slice.first_quarter, slice.end_quarter,
                        message.has_manifest ? R"(,"has_manifest":true)" : "");
  return fmt::format(R"({{"type":"segment","request":{},"number":{},"layers":{},"size":{},)"
                     R"("live_ms":{},"is_jump":{},"hold_ms":{},"max_delay_ms":{},)"
                     R"("offset_ms":{},"rate":{}{}{}{}{}{}}})",
                     message.request_id, message.number, message.layer_count, message.size,
                     message.live_position / 1ms, message.is_jump, message.hold_time / 1ms,
                     message.max_delay / 1ms, message.playback.start_offset / 1ms,
                     message.playback.rate, quarters,
                     message.is_radio_idle ? R"(,"is_radio_idle":true)" : "",
                     message.is_fallback ? R"(,"is_fallback":true)" : "",
                     message.is_thinned ? R"(,"is_thinned":true)" : "",
                     message.is_feed_late ? R"(,"is_late":true)" : "");
}

std::string encode_pole_message(const EndMessage& message) {
  return format_json({{"type", "end"},
                      {"request", message.request_id},
                      {"segment_count", message.segment_count},
                      {"name", message.name},
                      {"is_length_estimated", message.is_length_estimated}});
}

std::string encode_pole_message(const ErrorMessage& message) {
  return format_json({{"type", "error"},
                      {"request", message.request_id},
                      {"code", to_string(message.code)},
                      {"name", message.name}});
}

Json describe_stream(const StreamPtr& stream, SegmentNumber start_segment,
                     SegmentNumber published_segment_count, Duration live_position) {
  Json description = stream;
  description["start_segment"] = start_segment;
  description["published_segment_count"] = published_segment_count;
  if (stream->is_running_feed()) description["live_position"] = to_seconds(live_position);
  return description;
}

}  // namespace ridgecast::gateway
