#include "sharing/neighbor_copies.hpp"

namespace ridgecast::sharing {
namespace {

constexpr Duration kQueryInterval = 3s;
/// Covers two lost queries.
constexpr Duration kSummaryLifetime = 4 * kQueryInterval;
/// What a viewer fetches within kSummaryLifetime, with a full buffer.
constexpr SegmentNumber kSummarySegmentCount = 12;

}  // namespace

NeighborCopies::NeighborCopies(Environment& environment, MessageLink& link, NeighborView& router,
                               LayerCounter count_pole_layers, LayerCounter count_phone_layers)
    : environment_(environment),
      link_(link),
      router_(router),
      count_pole_layers_(std::move(count_pole_layers)),
      count_phone_layers_(std::move(count_phone_layers)) {
  link.set_handler(MessageType::copy_discovery, std::bind_front(&NeighborCopies::on_message, this));
}

void NeighborCopies::query_neighbors(const NeighborQuery& query) {
  const TimePoint now = environment_.now();
  const auto found = streams_.find(query.key.stream);
  if (found != streams_.end() && now < found->second.queried_at + kQueryInterval) return;
  std::erase_if(streams_,
                [&](const auto& item) { return item.second.queried_at + kSummaryLifetime <= now; });
  if (streams_.size() >= kMaxStreamCount || !message_budget_.try_consume(now)) return;
  streams_[query.key.stream].queried_at = now;
  environment_.counters.increment("sharing.queries");
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    if (!link_.get_properties(face).is_backbone) continue;
    link_.send_message({FaceId(face), kBroadcastAddress}, MessageType::copy_discovery,
                       encode_message(query));
  }
}

std::vector<NeighborCopy> NeighborCopies::list_copies(SegmentKey key) const {
  const auto stream = streams_.find(key.stream);
  if (stream == streams_.end() || stream->second.summaries.empty()) return {};
  std::vector<NeighborCopy> copies;
  for (const NeighborInfo& pole : router_.list_neighbors()) {
    const auto found = stream->second.summaries.find(pole.neighbor);
    if (found == stream->second.summaries.end() || found->second.expires_at <= environment_.now())
      continue;
    copies.push_back({pole, count_listed_layers(found->second.pole_ranges, key), false});
    copies.push_back({pole, count_listed_layers(found->second.phone_ranges, key), true});
  }
  return copies;
}

void NeighborCopies::erase_summary(StreamId stream, NodeId pole) {
  for (const NeighborInfo& neighbor : router_.list_neighbors()) {
    if (neighbor.id == pole && streams_.contains(stream))
      streams_[stream].summaries.erase(neighbor.neighbor);
  }
}

void NeighborCopies::on_message(Neighbor sender, ByteSpan bytes) {
  const std::optional<KeyRole> role = router_.get_neighbor_role(sender);
  if (!role) return;
  const std::optional<Message> message = decode_message(bytes);
  if (!message) return environment_.counters.increment("drop.malformed_copy_message");
  if (const auto* query = std::get_if<NeighborQuery>(&*message))
    return answer_query(sender, *query);
  const auto* summary = std::get_if<NeighborSummary>(&*message);
  if (summary == nullptr || role != KeyRole::pole || !streams_.contains(summary->stream)) return;
  streams_[summary->stream].summaries[sender] = {*summary, environment_.now() + kSummaryLifetime};
}

void NeighborCopies::answer_query(Neighbor sender, const NeighborQuery& query) {
  if (std::max(count_pole_layers_(query.key), count_phone_layers_(query.key)) <=
          query.held_layer_count ||
      !message_budget_.try_consume(environment_.now())) {
    return;
  }
  NeighborSummary summary{.stream = query.key.stream};
  for (SegmentNumber offset = 0; offset < kSummarySegmentCount; ++offset) {
    const SegmentKey key{query.key.stream, query.key.segment + offset};
    const unsigned pole_layer_count = count_pole_layers_(key);
    append_copy(summary.pole_ranges, key, pole_layer_count);
    if (const unsigned layer_count = count_phone_layers_(key); layer_count > pole_layer_count) {
      append_copy(summary.phone_ranges, key, layer_count);
    }
  }
  link_.send_message(sender, MessageType::copy_discovery, encode_message(summary));
}

}  // namespace ridgecast::sharing
