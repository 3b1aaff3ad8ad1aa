#pragma once

#include "base/scheduler.hpp"
#include "cache/content_store.hpp"
#include "content/segment_transport.hpp"
#include "forwarder/ingress_schedule.hpp"
#include "forwarder/send_pacer.hpp"

namespace ridgecast {

/// The PIT. It merges all requests for a segment into one entry, and holds at most `entry_limit`
/// entries and kBytesPerEntry x `entry_limit` bytes.
class PendingTable {
 public:
  static constexpr std::size_t kBytesPerEntry = 512;
  using Entries = boost::unordered_flat_map<SegmentKey, std::unique_ptr<PendingEntry>>;

  /// The table starts `service_timer` for the time at which take_due_entry() has a result.
  PendingTable(const Scheduler& scheduler, Timer& service_timer, ContentStore& store,
               StreamTable& streams, std::size_t entry_limit)
      : scheduler_(scheduler),
        service_timer_(service_timer),
        store_(store),
        streams_(streams),
        entry_limit_(entry_limit) {}

  PendingEntry* find_entry(SegmentKey key) const;
  const Entries& get_entries() const { return entries_; }
  /// Attaches `waiter`, which occupies `byte_count` bytes. Returns false if the table is full.
  bool attach_waiter(Waiter& waiter, const StreamPtr& stream, SegmentNumber number,
                     std::size_t byte_count);
  /// Grows `waiter` to at least `byte_count` bytes. Returns false if the table has no room.
  bool resize_waiter(Waiter& waiter, std::size_t byte_count);
  /// Makes `entry` due no later than `time`; by default, once the current event has been handled.
  void schedule_service(PendingEntry& entry, TimePoint time = {});
  /// Removes an entry that is due from the schedule, and returns it; null if there is none.
  PendingEntry* take_due_entry();
  void set_segment(PendingEntry& entry, CachedSegment& segment);
  void release_segment(PendingEntry& entry);
  void erase_entry(PendingEntry& entry);

  /// Returns how many more entries fit, by count and by bytes.
  std::size_t get_free_count() const;
  /// Returns false if only the part of the table that is reserved for playback is free.
  bool has_room_for_transfer() const;
  /// Returns false if a new entry for `key` would exceed the share of its stream. Only speculative
  /// entries, and those for which `is_download` is true, have a share.
  bool is_within_share(SegmentKey key, bool is_download) const;
  const TransportUsage& get_usage() const { return usage_; }
  IngressSchedule& get_ingress_schedule() { return ingress_schedule_; }
  SendPacer& get_send_pacer() { return send_pacer_; }
  StreamState* find_stream_state(StreamId id) const { return streams_.find_state(id); }

 private:
  friend class Waiter;
  bool reserve_bytes(std::size_t byte_count);
  PendingEntry& create_entry(const StreamPtr& stream, SegmentNumber number);

  const Scheduler& scheduler_;
  Timer& service_timer_;
  ContentStore& store_;
  StreamTable& streams_;
  std::size_t entry_limit_;
  boost::intrusive::multiset<PendingEntry, boost::intrusive::constant_time_size<false>> schedule_;
  Entries entries_;
  TransportUsage usage_;
  IngressSchedule ingress_schedule_;
  SendPacer send_pacer_;
};

}  // namespace ridgecast
