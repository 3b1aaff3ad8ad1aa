#pragma once

#include "custody/custody_context.hpp"

namespace ridgecast::custody {

/// Fetches segments into the store, one layer at a time and lower layers first. Base layers have
/// fetch slots of their own, so they never wait behind enhancement layers.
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
    /// A custodian, not a publisher, has asked for the copy, which may then be untrusted video.
    bool is_repair = false;
    TimePoint not_before = TimePoint::min();
    /// Runs each time that more layers are durable. For a cut, `stored_key` is its source's.
    std::function<void(SegmentKey stored_key, unsigned layer_count)> on_stored;
    /// Runs if the store is full or the disk fails.
    std::function<void()> on_storage_failed = [] {};
    /// How many holders have failed. The queue sets it.
    std::size_t failure_count = 0;

    std::optional<NodeId> get_holder() const {
      return failure_count == 0 ? holder : fallback_holders[failure_count - 1];
    }
  };

  explicit FetchQueue(const CustodyContext& context);

  /// Adds `request`, or updates the one for its key. A request is dropped when all its holders
  /// fail.
  void add_request(Request request);
  /// Returns true for a while after the store was full or the disk failed.
  bool has_storage_failed() const { return context_.environment.now() < failed_until_; }

 private:
  struct Job {
    Request request;
    std::uint64_t sequence = 0;
    bool is_running = false;
    TimePoint deadline;
    OperationHandle operation;

    /// The job with the lowest rank is the most urgent.
    auto get_rank() const { return std::tuple(!is_running, request.held_layer_count, sequence); }
  };

  void start_jobs();
  Job* select_next_job();
  void on_stream_resolved(SegmentKey key, const Result<StreamPtr>& served_stream);
  void on_segment_fetched(SegmentKey key, const Result<Segment>& segment);
  void on_segment_synced(SegmentKey key, SegmentKey stored_key, const Result<unsigned>& count);
  /// Leaves it to the holder's offers, which back off, to retry a path that carries no base layer.
  void drop_waiting_jobs(std::optional<NodeId> holder);
  void erase_job(SegmentKey key);

  const CustodyContext& context_;
  std::map<SegmentKey, Job> jobs_;
  std::uint64_t last_sequence_ = 0;
  /// Falls to 1 when a fetch times out, and grows with each that succeeds.
  int enhancement_slot_count_;
  TimePoint failed_until_ = TimePoint::min();
  Timer start_timer_;
};

}  // namespace ridgecast::custody
