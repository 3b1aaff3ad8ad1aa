#include "control/json.hpp"

#include <fmt/format.h>

#include <boost/describe.hpp>
#include <boost/mp11/algorithm.hpp>
#include <charconv>

#include "runtime/failure.hpp"

namespace ridgecast {

BOOST_DESCRIBE_ENUM(StreamKind, live, clip, prefix)
BOOST_DESCRIBE_ENUM(NodeRole, relay, phone, publisher)
BOOST_DESCRIBE_STRUCT(StreamDescription::Cut, (), (source, first_segment, parents))
BOOST_DESCRIBE_STRUCT(StreamDescription, (),
                      (name, version, revision, kind, title, origin, layer_kbps, segment_count,
                       duration, published_at, retain_until, media_parameters, cut, retention))
BOOST_DESCRIBE_STRUCT(Stream, (StreamDescription), (id, versioned_name, is_length_estimated))
BOOST_DESCRIBE_ENUM(VersionState, active, cut_source, untrusted, expired, withdrawn, erased)
BOOST_DESCRIBE_STRUCT(HistoryQuery, (), (prefix, after))
BOOST_DESCRIBE_STRUCT(RecordHistory, (),
                      (fingerprint, signer, age, wall_clock_age, published_at, next_segment,
                       segment_count, kept_segment_limit, revision))
BOOST_DESCRIBE_STRUCT(VersionHistory, (),
                      (version, state, underlying_state, revisions, is_kept_by_revocation,
                       has_expired_key, is_after_revocation_cutoff, kind, ancestors,
                       source_end_segment, origin_ends, progress_reports, is_ended_by_expiry,
                       is_ended_by_revocation, cutoff_segment))
BOOST_DESCRIBE_STRUCT(NameHistory, (), (name, versions, withdrawals))
BOOST_DESCRIBE_STRUCT(Generations, (), (site_time, revocation))
BOOST_DESCRIBE_STRUCT(CatalogPosition, (), (kind, published_at, name))
BOOST_DESCRIBE_STRUCT(CatalogQuery, (), (prefix, kind, offset, limit, after))
BOOST_DESCRIBE_STRUCT(CatalogPage, (), (streams, total_count))
BOOST_DESCRIBE_STRUCT(PublicationStatus, (),
                      (stream, segment_count, base_acknowledged_count, fully_acknowledged_count,
                       leading_acknowledged_count, durable_count, missing_count, missing_segments,
                       lost_count, min_copy_count, backlog_bytes, packet_size, is_safe_to_leave,
                       storage_warning, error))
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SignalLoss, black_seconds, silent_seconds)
BOOST_DESCRIBE_STRUCT(FeedDelay, (), (duration, cause, signal_loss))
BOOST_DESCRIBE_STRUCT(Inventory::Run, (), (first, count, layer_count))
BOOST_DESCRIBE_STRUCT(Inventory, (),
                      (runs, pole_runs, unreachable_pole_count, has_origin, new_disk_pole_count,
                       unsynchronized_pole_count, unseen_pole_count, restarted_pole_count))
BOOST_DESCRIBE_STRUCT(LinkProperties, (),
                      (local_address, is_backbone, is_access, is_point_to_point, unicast_mbps,
                       broadcast_mbps, mtu, has_access_categories, rts_threshold))
BOOST_DESCRIBE_STRUCT(Neighbor, (), (face, address))
BOOST_DESCRIBE_STRUCT(NeighborInfo, (), (neighbor, id, loss_ratio, link_cost))
BOOST_DESCRIBE_STRUCT(RouteInfo, (), (destination, is_pole, next_hop, cost))
BOOST_DESCRIBE_STRUCT(TransportUsage, (),
                      (pending_count, pending_bytes, pending_peak_count, pending_peak_bytes,
                       cache_bytes, requested_bytes, hit_bytes, viewer_count))
BOOST_DESCRIBE_STRUCT(NodeStatus::Face, (),
                      (properties, busy_time, attempt_count, failure_count, capture_rate,
                       min_link_mbps, dtim_period, last_beacon_time))
BOOST_DESCRIBE_STRUCT(NodeStatus, (),
                      (role, id, label, site_prefix, site_time, is_ready, is_night, battery_level,
                       faces, neighbors, routes, usage, pending_limit, cache_limit_bytes,
                       custody_used_bytes, custody_limit_bytes, publications, drops, counters))

namespace {

template <typename Struct>
using Members = boost::describe::describe_members<Struct, boost::describe::mod_public |
                                                              boost::describe::mod_inherited>;

template <typename Struct>
void write_members(Json& json, const Struct& value) {
  boost::mp11::mp_for_each<Members<Struct>>(
      [&](auto member) { json[member.name] = value.*member.pointer; });
}

/// `json` may omit `optional_member`.
template <typename Struct>
void read_members(const Json& json, Struct& value, std::string_view optional_member = {}) {
  boost::mp11::mp_for_each<Members<Struct>>([&](auto member) {
    if (member.name == optional_member && !json.contains(member.name)) return;
    json.at(member.name).get_to(value.*member.pointer);
  });
}

std::string format_hex_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::uint64_t parse_hex_id(const std::string& text) {
  std::uint64_t id = 0;
  const char* end = text.data() + text.size();
  if (text.size() != 16 || std::from_chars(text.data(), end, id, 16).ptr != end) {
    throw_invalid_input("'{}' is not an identifier of 16 hexadecimal digits", text);
  }
  return id;
}

}  // namespace

std::string format_json(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

std::string format_id(NodeId id) { return format_hex_id(static_cast<std::uint64_t>(id)); }
std::string format_id(StreamId id) { return format_hex_id(static_cast<std::uint64_t>(id)); }
std::string format_id(LinkAddress address) {
  return format_hex_id(static_cast<std::uint64_t>(address));
}

void ndn::to_json(Json& json, const Name& name) { json = name.to_uri(); }
void ndn::from_json(const Json& json, Name& name) {
  name = get_or_throw(Name::parse_uri(json.get<std::string>()));
}

void to_json(Json& json, NodeId id) { json = format_id(id); }
void from_json(const Json& json, NodeId& id) { id = NodeId{parse_hex_id(json)}; }
void to_json(Json& json, StreamId id) { json = format_id(id); }
void from_json(const Json& json, StreamId& id) { id = StreamId{parse_hex_id(json)}; }
void to_json(Json& json, LinkAddress address) { json = format_id(address); }

void to_json(Json& json, NodeRole role) { json = boost::describe::enum_to_string(role, ""); }
void to_json(Json& json, StreamKind kind) { json = boost::describe::enum_to_string(kind, ""); }
void from_json(const Json& json, StreamKind& kind) {
  if (!boost::describe::enum_from_string(json.get<std::string>().c_str(), kind)) {
    throw_invalid_input("kind must be live, clip or prefix, not {}", format_json(json));
  }
}

void to_json(Json& json, DelayCause cause) {
  json = boost::describe::enum_to_string(cause, "unknown");
}
void from_json(const Json& json, DelayCause& cause) {
  if (!boost::describe::enum_from_string(json.get<std::string>().c_str(), cause)) {
    throw_invalid_input("cause must be source, track, encoder or daemon, not {}",
                        format_json(json));
  }
}
void to_json(Json& json, const FeedDelay& delay) { write_members(json, delay); }
void from_json(const Json& json, FeedDelay& delay) { read_members(json, delay, "signal_loss"); }

void to_json(Json& json, const Error& error) {
  json = {{"code", to_string(error.code)}, {"number", error.code}, {"message", error.message}};
}
void from_json(const Json& json, Error& error) { error = {json.at("number"), json.at("message")}; }

void to_json(Json& json, const StreamDescription::Cut& cut) {
  write_members(json, cut);
  if (cut.parents.empty()) json.erase("parents");
}
void from_json(const Json& json, StreamDescription::Cut& cut) {
  read_members(json, cut, "parents");
}
void to_json(Json& json, const StreamDescription& description) {
  write_members(json, description);
  if (description.first_version) json["first_version"] = *description.first_version;
}
void from_json(const Json& json, StreamDescription& description) {
  read_members(json, description, "retention");
  if (json.contains("first_version"))
    description.first_version = json["first_version"].get<std::uint64_t>();
}

void to_json(Json& json, const StreamPtr& stream) {
  if (stream) write_members(json, *stream);
}
void from_json(const Json& json, StreamPtr& stream) {
  if (json.is_null()) return stream.reset();
  const auto decoded = std::make_shared<Stream>();
  read_members(json, *decoded, "is_length_estimated");
  stream = decoded;
}

void to_json(Json& json, const CatalogPosition& position) { write_members(json, position); }
void from_json(const Json& json, CatalogPosition& position) { read_members(json, position); }
void to_json(Json& json, const CatalogQuery& query) { write_members(json, query); }
void from_json(const Json& json, CatalogQuery& query) { read_members(json, query, "after"); }
void to_json(Json& json, const CatalogPage& page) {
  write_members(json, page);
  if (!page.untrusted_versions.empty()) json["untrusted_versions"] = page.untrusted_versions;
  if (!page.offline_feeds.empty()) json["offline_feeds"] = page.offline_feeds;
}
void from_json(const Json& json, CatalogPage& page) {
  read_members(json, page);
  page.untrusted_versions = json.value("untrusted_versions", std::vector<std::uint64_t>());
  page.offline_feeds = json.value("offline_feeds", std::vector<StreamId>());
}
void to_json(Json& json, const PublicationStatus& status) { write_members(json, status); }
void from_json(const Json& json, PublicationStatus& status) { read_members(json, status); }
void to_json(Json& json, const Inventory::Run& run) { write_members(json, run); }
void from_json(const Json& json, Inventory::Run& run) { read_members(json, run); }
void to_json(Json& json, const Inventory& inventory) { write_members(json, inventory); }
void from_json(const Json& json, Inventory& inventory) { read_members(json, inventory); }

void to_json(Json& json, VersionState state) { json = boost::describe::enum_to_string(state, ""); }
void from_json(const Json& json, VersionState& state) {
  if (!boost::describe::enum_from_string(json.get<std::string>().c_str(), state)) {
    throw_invalid_input("{} is not the state of a version", format_json(json));
  }
}
void to_json(Json& json, const HistoryQuery& query) { write_members(json, query); }
void from_json(const Json& json, HistoryQuery& query) { read_members(json, query); }
void to_json(Json& json, const RecordHistory& history) { write_members(json, history); }
void from_json(const Json& json, RecordHistory& history) { read_members(json, history); }
void to_json(Json& json, const VersionHistory& history) { write_members(json, history); }
void from_json(const Json& json, VersionHistory& history) { read_members(json, history); }
void to_json(Json& json, const NameHistory& history) { write_members(json, history); }
void from_json(const Json& json, NameHistory& history) { read_members(json, history); }
void to_json(Json& json, const Generations& generations) { write_members(json, generations); }
void from_json(const Json& json, Generations& generations) { read_members(json, generations); }

void to_json(Json& json, const Announcement& announcement) {
  json = {{"id", format_id(announcement.id)},
          {"issued_at", announcement.issued_at},
          {"text", announcement.text}};
}

void to_json(Json& json, const LinkProperties& properties) { write_members(json, properties); }
void to_json(Json& json, const Neighbor& neighbor) { write_members(json, neighbor); }
void to_json(Json& json, const NeighborInfo& info) {
  write_members(json, info);
  json["label"] = info.certificate->label;
  json["role"] = to_string(info.certificate->role);
}
void to_json(Json& json, const RouteInfo& route) { write_members(json, route); }
void to_json(Json& json, const TransportUsage& usage) { write_members(json, usage); }
void to_json(Json& json, const NodeStatus::Face& face) { write_members(json, face); }
void to_json(Json& json, const NodeStatus& status) { write_members(json, status); }

}  // namespace ridgecast
