#include "base/knob.hpp"
#include "directory/record_pusher.hpp"

#include <boost/range/iterator_range.hpp>

namespace ridgecast::directory {
namespace {

constexpr std::size_t kMaxQueueLength = 256;
constexpr unsigned kSuppressionCount = 2;
/// Separates the neighbours that forward the same record.
constexpr Duration kJitter = 15ms;
/// Outlasts a typical fade.
constexpr Duration kPushBroadcastInterval = 30ms;
constexpr Duration kVersionRepeatInterval = 800ms;
constexpr unsigned kVersionRepeatCount = 7;
constexpr std::size_t kMaxRepeatedVersionCount = 8;

bool is_feed_start(const Buffer& packet) {
  const auto record = decode_record(packet);
  const auto* stream = std::get_if<StreamDescription>(&record->body);
  return stream && stream->revision == 0 && stream->kind == StreamKind::live;
}

bool is_show_part(const Buffer& packet) {
  return std::holds_alternative<ShowPart>(decode_record(packet)->body);
}

/// A dense mesh has many paths to each node; a chain has only repetition.
unsigned choose_broadcast_count(std::size_t neighbor_count) {
  return std::clamp<std::size_t>(16 / std::max<std::size_t>(neighbor_count, 1), 3, 8);
}

bool is_access_only(const LinkProperties& properties) { return !properties.is_backbone; }

}  // namespace

bool is_new_name(const RecordIndex& index, const Buffer& packet) {
  const auto record = decode_record(packet);
  const auto* stream = std::get_if<StreamDescription>(&record->body);
  return stream && stream->revision == 0 && index.count_versions(stream->name) <= 1;
}

RecordPusher::RecordPusher(const Context& context)
    : context_(context),
      timer_(context.environment.scheduler, [this] { broadcast_next_bundle(); }),
      repeat_timer_(context.environment.scheduler, [this] { repeat_new_versions(); }) {}

void RecordPusher::push_records(const Bundle& records, std::optional<Neighbor> source) {
  for (const SignedRecord& record : records) {
    if (queue_.size() == kMaxQueueLength) {
      context_.environment.counters.increment("drop.record_push_queue_full");
      continue;
    }
    QueuedRecord queued{record, !is_new_name(context_.store.get_index(), record.packet)};
    queued.is_bulk =
        !queued.is_for_phones &&
        (records.size() > 1 || !full_flood_limit_.try_consume(context_.environment.now()));
    queued.remaining_count = choose_broadcast_count(context_.neighbors.list_neighbors().size()) /
                             (queued.is_bulk && source ? 2 : 1);
    if (!queued.is_bulk) repeater_.add_record(record, source, queued.remaining_count / 2);
    queued.is_for_phones &= !is_show_part(record.packet);
    if (queued.is_for_phones && is_feed_start(record.packet)) {
      if (new_versions_.size() == kMaxRepeatedVersionCount) new_versions_.pop_front();
      new_versions_.push_back({.record = record, .remaining_count = kVersionRepeatCount});
      if (!repeat_timer_.is_running()) repeat_timer_.start_after(kVersionRepeatInterval);
    }
    // Each frame of bulk records holds the front of the queue until its last copy has been sent.
    const auto position =
        queued.is_bulk ? queue_.end() : std::ranges::find_if(queue_, &QueuedRecord::is_bulk);
    queue_.insert(position, std::move(queued));
    if (!timer_.is_running()) schedule_broadcast(0s);
  }
}

void RecordPusher::on_push_overheard(Neighbor sender, const Bundle& records) {
  repeater_.on_push_overheard(sender, records);
  for (QueuedRecord& queued : queue_) {
    if (contains_packet(records, queued.record.packet)) ++queued.overheard_count;
  }
  const bool is_congested = KNOB(DS, 1) && context_.link.get_channel(sender.face).is_congested;
  queue_.remove_if([&](const QueuedRecord& queued) {
    return (queued.is_bulk || (is_congested && queued.was_broadcast)) &&
           queued.overheard_count >= kSuppressionCount;
  });
}

void RecordPusher::schedule_broadcast(Duration min_delay) {
  timer_.start_after(context_.environment.random.draw_duration(min_delay, min_delay + kJitter));
}

RecordPush RecordPusher::fill_frame() const {
  RecordPush push;
  for (const QueuedRecord& queued : queue_) {
    if (!try_append_records(push.records, {queued.record})) break;
  }
  while (push.records.size() > 1) {
    const std::size_t size = encode_message(push).size();
    if (size <= kMaxBroadcastBundleSize) break;
    push.records.resize(
        std::max<std::size_t>(push.records.size() * kMaxBroadcastBundleSize / size, 1));
  }
  return push;
}

void RecordPusher::broadcast_next_bundle() {
  if (queue_.empty()) return;
  const RecordPush backbone_push = fill_frame();
  RecordPush access_push;
  for (QueuedRecord& queued :
       boost::make_iterator_range_n(queue_.begin(), backbone_push.records.size())) {
    if (queued.is_for_phones) access_push.records.push_back(queued.record);
    --queued.remaining_count;
    queued.was_broadcast = true;
  }
  context_.broadcast_message(&LinkProperties::is_backbone, backbone_push);
  if (!access_push.records.empty()) context_.broadcast_message(is_access_only, access_push);
  queue_.remove_if([](const auto& queued) { return queued.remaining_count == 0; });
  if (!queue_.empty()) schedule_broadcast(kPushBroadcastInterval * (context_.link.get_channel(0).is_congested ? int(KNOB(DI, 6)) : 1));
}

void RecordPusher::repeat_new_versions() {
  for (QueuedRecord& queued : new_versions_) {
    context_.broadcast_message(is_access_only, RecordPush{{queued.record}});
    --queued.remaining_count;
  }
  new_versions_.remove_if([](const auto& queued) { return queued.remaining_count == 0; });
  if (!new_versions_.empty()) repeat_timer_.start_after(kVersionRepeatInterval);
}

}  // namespace ridgecast::directory
