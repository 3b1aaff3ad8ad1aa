#pragma once

#include "custody/custody_context.hpp"

namespace ridgecast::custody {

/// What a copy is for, the most urgent first. Each class has fetch slots of its own.
enum class FetchClass : std::uint8_t {
  feed_handover,
  clip_handover,
  /// A publisher's other clips: an import, or a backlog.
  import,
  /// A custodian, not a publisher, has asked for the copy, which may then be untrusted video.
  repair,
  /// A custodian has asked for a fourth copy.
  distant_copy,
};

/// Fetches segments into the store. A segment of a feed or of a repair takes one fetch and one
/// write if its class has a free slot. Otherwise its base layer goes ahead in a slot for base
/// layers, so that it never waits behind enhancement layers. A slot is free again before the disk
/// has synced.
class FetchQueue {
 public:
  struct Request {
    SegmentKey key;
    unsigned layer_count = 0;
    /// The layers that need no fetch.
    unsigned held_layer_count = 0;
    /// If absent, the transport searches for one.
    std::optional<NodeId> holder;
    /// Are asked in turn if `holder` does not supply a layer.
    std::vector<NodeId> fallback_holders;
    FetchClass fetch_class = FetchClass::repair;
    TimePoint not_before = TimePoint::min();
    /// Runs each time that more layers are durable. For a cut, `stored_key` is its source's.
    std::function<void(SegmentKey stored_key, unsigned layer_count)> on_stored;
    /// Runs if the store is full or the disk fails.
    std::function<void()> on_storage_failed = [] {};
    /// How many holders have failed. The queue sets it.
    std::size_t failure_count = 0;

    bool is_from_custodian() const { return fetch_class >= FetchClass::repair; }
    std::optional<NodeId> get_holder() const {
      return failure_count == 0 ? holder : fallback_holders[failure_count - 1];
    }
  };

  /// `capacity_bytes` is that of the context's store.
  FetchQueue(const CustodyContext& context, std::uint64_t capacity_bytes);

  /// Adds `request`, or updates the one for its key. A request is dropped when all its holders
  /// fail.
  void add_request(Request request);
  bool has_request(SegmentKey key) const { return jobs_.contains(key); }
  /// Returns true for a while after the store was full or the disk failed.
  bool has_storage_failed() const { return context_.environment.now() < failed_until_; }

 private:
  static constexpr std::size_t kClassCount = static_cast<std::size_t>(FetchClass::distant_copy) + 1;

  struct Job {
    Request request;
    std::uint64_t sequence = 0;
    /// Much newer segments of its feed were stored when it was offered.
    bool is_backlog = false;
    /// The layer count that the fetch in progress asks for, or 0.
    unsigned fetched_layer_count = 0;
    unsigned written_layer_count = 0;
    unsigned unsynced_write_count = 0;
    /// A holder has refused several layers at once, and may have only some of them.
    bool is_layer_by_layer = false;
    /// The job ends when its writes are synced.
    bool has_failed = false;
    TimePoint started_at;
    /// When the fetch fails if it has no base layer, or else writes `unwritten_layers`.
    TimePoint check_at = TimePoint::max();
    std::optional<Segment> unwritten_layers;
    OperationHandle operation;

    bool is_waiting() const { return fetched_layer_count == 0 && unsynced_write_count == 0; }
    /// The job with the lowest rank is the most urgent.
    auto get_rank() const {
      return std::tuple(is_waiting(), request.held_layer_count > 0, request.fetch_class, is_backlog,
                        request.held_layer_count, sequence);
    }
  };
  struct ClassState {
    /// The fetches of enhancement layers that may run at once. It falls to 1 when one times out,
    /// and grows with each that is fast.
    int slot_count = 0;
    TimePoint completed_at = TimePoint::min();
  };

  ClassState& get_class_state(const Job& job) {
    return classes_[static_cast<std::size_t>(job.request.fetch_class)];
  }
  void run_jobs();
  void check_running_fetches();
  /// Returns how many layers, from the base up, the next fetch of `job` should ask for.
  unsigned choose_layer_count(const Job& job) const;
  /// Returns the most urgent job that has a slot, with the layer count to fetch.
  std::pair<Job*, unsigned> select_next_job();
  void on_stream_resolved(SegmentKey key, const Result<StreamPtr>& served_stream);
  void on_fetch_progress(SegmentKey key, const Segment& segment);
  /// `segment` is null if the fetch has no base layer.
  void end_fetch(SegmentKey key, const Segment* segment, bool has_timed_out);
  void record_fetch_time(const Job& job, bool has_timed_out);
  void on_fetch_failed(Job& job, bool has_timed_out, bool had_several_layers);
  /// It may erase `job`.
  void write_layers(Job& job, const Segment& segment);
  void on_segment_synced(SegmentKey key, SegmentKey stored_key, std::size_t byte_count,
                         const Result<unsigned>& count);
  /// If the job of `key` has no fetch or write in progress, erases it or lets it wait for a slot.
  void requeue_job(SegmentKey key);

  const CustodyContext& context_;
  std::uint64_t capacity_bytes_;
  std::map<SegmentKey, Job> jobs_;
  std::uint64_t last_sequence_ = 0;
  std::array<ClassState, kClassCount> classes_;
  std::size_t unsynced_bytes_ = 0;
  TimePoint failed_until_ = TimePoint::min();
  /// Of the latest fetch that CpuLimits::transfer_interval applies to.
  TimePoint transfer_started_at_ = TimePoint::min();
  Timer timer_;
};

}  // namespace ridgecast::custody
