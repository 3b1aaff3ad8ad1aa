#include "directory/record_pusher.hpp"

namespace ridgecast::directory {
namespace {

constexpr std::size_t kMaxQueueLength = 32;
constexpr unsigned kSuppressionCount = 3;
/// Separates the neighbours that forward the same record.
constexpr Duration kJitter = 15ms;
/// Outlasts a typical fade.
constexpr Duration kPushBroadcastInterval = 30ms;

/// A dense mesh has many paths to each node; a chain has only repetition.
unsigned choose_broadcast_count(std::size_t neighbor_count) {
  return std::clamp<std::size_t>(18 / (neighbor_count + 1), 2, 6);
}

bool is_access_only(const LinkProperties& properties) { return !properties.is_backbone; }

/// Returns false for the first record of a name, which cannot concern a phone yet.
bool is_for_phones(const RecordIndex& index, const Buffer& packet) {
  const auto record = decode_record(packet);
  const auto* stream = std::get_if<StreamDescription>(&record->body);
  return !stream || stream->revision > 0 || index.count_versions(stream->name) > 1;
}

}  // namespace

RecordPusher::RecordPusher(const Context& context)
    : context_(context),
      timer_(context.environment.scheduler, [this] { broadcast_next_bundle(); }) {}

void RecordPusher::push_records(const Bundle& records) {
  for (const SignedRecord& record : records) {
    if (queue_.size() == kMaxQueueLength) {
      context_.environment.counters.increment("drop.record_push_queue_full");
      continue;
    }
    QueuedRecord& queued = queue_.emplace_back(
        QueuedRecord{record, is_for_phones(context_.store.get_index(), record.packet)});
    queued.is_bulk =
        !queued.is_for_phones && !full_flood_limit_.try_consume(context_.environment.now());
    queued.remaining_count =
        choose_broadcast_count(context_.router.list_neighbors().size()) / (queued.is_bulk ? 2 : 1);
    if (!timer_.is_running()) schedule_broadcast(0s);
  }
}

void RecordPusher::on_push_overheard(const Bundle& records) {
  for (QueuedRecord& queued : queue_) {
    queued.overheard_count += std::ranges::count_if(records, [&](const SignedRecord& record) {
      return std::ranges::equal(record.packet, queued.record.packet);
    });
  }
  queue_.remove_if([](const QueuedRecord& queued) {
    return queued.is_bulk && queued.overheard_count >= kSuppressionCount;
  });
}

void RecordPusher::schedule_broadcast(Duration min_delay) {
  timer_.start_after(context_.environment.random.draw_duration(min_delay, min_delay + kJitter));
}

void RecordPusher::broadcast_next_bundle() {
  if (queue_.empty()) return;
  RecordPush backbone_push;
  RecordPush access_push;
  for (QueuedRecord& queued : queue_) {
    if (!try_append_records(backbone_push.records, {queued.record}, kMaxBroadcastBundleSize)) break;
    if (queued.is_for_phones) access_push.records.push_back(queued.record);
    --queued.remaining_count;
  }
  context_.broadcast_message(&LinkProperties::is_backbone, backbone_push);
  if (!access_push.records.empty()) context_.broadcast_message(is_access_only, access_push);
  queue_.remove_if([](const auto& queued) { return queued.remaining_count == 0; });
  if (!queue_.empty()) schedule_broadcast(kPushBroadcastInterval);
}

}  // namespace ridgecast::directory
