#pragma once

#include <nlohmann/json.hpp>

#include "control/status.hpp"

/// The JSON forms of the core's types, in the control protocol and in the output of --json.
/// Identifiers are 16 hexadecimal digits, names are URIs and absent values are null. Each
/// from_json() throws Failure or nlohmann::json::exception.
namespace ridgecast {

using Json = nlohmann::json;

/// Serialises `json`, with U+FFFD in place of invalid UTF-8.
std::string format_json(const Json& json, int indent = -1);

std::string format_id(NodeId id);
std::string format_id(StreamId id);
std::string format_id(LinkAddress address);

namespace ndn {
void to_json(Json& json, const Name& name);
void from_json(const Json& json, Name& name);
}  // namespace ndn

void to_json(Json& json, NodeId id);
void from_json(const Json& json, NodeId& id);
void to_json(Json& json, StreamId id);
void from_json(const Json& json, StreamId& id);
void to_json(Json& json, StreamKind kind);
void from_json(const Json& json, StreamKind& kind);
void to_json(Json& json, const Error& error);
void from_json(const Json& json, Error& error);
void to_json(Json& json, const StreamDescription& description);
void from_json(const Json& json, StreamDescription& description);
void to_json(Json& json, const StreamPtr& stream);
void from_json(const Json& json, StreamPtr& stream);
void to_json(Json& json, const CatalogPosition& position);
void from_json(const Json& json, CatalogPosition& position);
void to_json(Json& json, const CatalogQuery& query);
void from_json(const Json& json, CatalogQuery& query);
void to_json(Json& json, const CatalogPage& page);
void from_json(const Json& json, CatalogPage& page);
void to_json(Json& json, const PublicationStatus& status);
void from_json(const Json& json, PublicationStatus& status);
void to_json(Json& json, DelayCause cause);
void from_json(const Json& json, DelayCause& cause);
void to_json(Json& json, const FeedDelay& delay);
void from_json(const Json& json, FeedDelay& delay);
void to_json(Json& json, VersionState state);
void to_json(Json& json, const HistoryQuery& query);
void from_json(const Json& json, HistoryQuery& query);
void to_json(Json& json, const VersionHistory& history);
void from_json(const Json& json, VersionHistory& history);
void to_json(Json& json, const NameHistory& history);
void from_json(const Json& json, NameHistory& history);
void to_json(Json& json, const Generations& generations);
void from_json(const Json& json, Generations& generations);
/// `{"id", "issued_at", "text"}`, as a page gets it.
void to_json(Json& json, const Announcement& announcement);
void to_json(Json& json, const Inventory& inventory);
void from_json(const Json& json, Inventory& inventory);
void to_json(Json& json, const NodeStatus& status);

}  // namespace ridgecast

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& encoded, const std::optional<Value>& value) {
    encoded = value ? json(*value) : json();
  }
  static void from_json(const json& encoded, std::optional<Value>& value) {
    value.reset();
    if (!encoded.is_null()) encoded.get_to(value.emplace(Value{}));
  }
};

/// A duration is a number of seconds, from 0 to 10^12.
template <typename Count, typename Period>
struct nlohmann::adl_serializer<std::chrono::duration<Count, Period>> {
  using Value = std::chrono::duration<Count, Period>;
  static void to_json(json& encoded, Value value) {
    encoded = Period::den == 1 ? json(value.count()) : json(ridgecast::to_seconds(value));
  }
  static void from_json(const json& encoded, Value& value) {
    value = std::chrono::round<Value>(
        std::chrono::duration<double>(std::clamp(encoded.get<double>(), 0.0, 1e12)));
  }
};
