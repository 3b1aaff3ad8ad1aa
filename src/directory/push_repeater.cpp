#include "directory/push_repeater.hpp"

namespace ridgecast::directory {
namespace {

/// A neighbour that has the record has broadcast it several times by then.
constexpr Duration kRepeatInterval = 150ms;
constexpr std::size_t kMaxRecordCount = 16;

}  // namespace

PushRepeater::PushRepeater(const Context& context)
    : context_(context), timer_(context.environment.scheduler, [this] { repeat_records(); }) {}

void PushRepeater::add_record(const SignedRecord& record, std::optional<Neighbor> source,
                              unsigned attempt_count) {
  if (records_.size() == kMaxRecordCount) return;
  PendingRecord& pending =
      records_.emplace_back(PendingRecord{record, context_.list_pole_neighbors(), attempt_count,
                                          context_.environment.now() + kRepeatInterval});
  std::erase(pending.receivers, source);
  timer_.start_no_later_than(pending.repeat_at);
}

void PushRepeater::on_push_overheard(Neighbor sender, const Bundle& records) {
  for (PendingRecord& pending : records_) {
    if (contains_packet(records, pending.record.packet)) std::erase(pending.receivers, sender);
  }
}

void PushRepeater::repeat_records() {
  const TimePoint now = context_.environment.now();
  for (PendingRecord& pending : records_) {
    if (pending.repeat_at > now) continue;
    for (const Neighbor receiver : pending.receivers)
      context_.send_message(receiver, RecordPush{{pending.record}});
    --pending.remaining_count;
    pending.repeat_at = now + kRepeatInterval;
  }
  records_.remove_if([](const PendingRecord& pending) {
    return pending.remaining_count == 0 || pending.receivers.empty();
  });
  for (const PendingRecord& pending : records_) timer_.start_no_later_than(pending.repeat_at);
}

}  // namespace ridgecast::directory
