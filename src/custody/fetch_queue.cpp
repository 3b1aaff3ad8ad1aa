#include "custody/fetch_queue.hpp"

#include <numeric>

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::size_t kMaxJobCount = 256;
/// These two hold for each FetchClass.
constexpr int kBaseSlotCount = 4;
constexpr int kMaxSlotCount = 4;
/// No other fetch starts while this much waits for the disk, since a hand-over's write would wait
/// behind it. A hand-over has a higher limit, which only bounds the memory.
constexpr std::size_t kMaxUnsyncedBytes = 8 << 20;
constexpr std::size_t kMaxUnsyncedHandoverBytes = 32 << 20;
/// The last of a store is filled one layer at a time, so that lower layers get it.
constexpr std::uint64_t kLastBytes = 16 << 20;
/// A feed's segment is backlog if the store has one that is this many segments newer.
constexpr SegmentNumber kBacklogDistance = 4;
constexpr Duration kResolveTimeout = 2s;
constexpr Duration kBaseFetchTimeout = 4s;
constexpr Duration kFastFetchTime = kMaxRequestLifetime / 2;
/// How long a base layer waits for the other layers, to share their write.
constexpr Duration kBaseWriteDelay = 1s;
constexpr Duration kStorageBackoff = 20s;

/// Returns true if three copies of `stream` in real time take a small part of the airtime of
/// `route`. Otherwise a hand-over would take the viewers' layers and still not keep up.
bool can_carry_handover(const RouteInfo& route, const Stream& stream) {
  constexpr double kMaxAirtimeShare = 0.25;
  constexpr double kFrameBits = 1400 * 8;
  const double frame_rate =
      std::accumulate(stream.layer_kbps.begin(), stream.layer_kbps.end(), 0.0) * 1000 / kFrameBits;
  return kCustodyCopyCount * frame_rate * to_seconds(1us * route.cost) <= kMaxAirtimeShare;
}

std::size_t count_bytes(const Segment& segment, unsigned first_layer) {
  std::size_t byte_count = 0;
  for (const LayerPackets& packets : std::span(segment.layers).subspan(first_layer)) {
    for (const Buffer& packet : packets) byte_count += packet.size();
  }
  return byte_count;
}

}  // namespace

FetchQueue::FetchQueue(const CustodyContext& context, std::uint64_t capacity_bytes)
    : context_(context),
      capacity_bytes_(capacity_bytes),
      timer_(context.environment.scheduler, [this] { run_jobs(); }) {
  classes_.fill({.slot_count = kMaxSlotCount});
}

void FetchQueue::add_request(Request request) {
  timer_.start_after(0s);
  const SegmentKey key = request.key;
  if (const auto found = jobs_.find(key); found != jobs_.end()) {
    Request& queued = found->second.request;
    request.held_layer_count = queued.held_layer_count;
    if (request.holder == queued.holder && request.fallback_holders == queued.fallback_holders)
      request.failure_count = queued.failure_count;
    if (request.layer_count >= queued.layer_count) queued = std::move(request);
    return;
  }
  const bool is_backlog =
      request.fetch_class == FetchClass::feed_handover &&
      context_.store.find_last_segment(key.stream).value_or(0) > key.segment + kBacklogDistance;
  jobs_[key] = {std::move(request), ++last_sequence_, is_backlog};
  if (jobs_.size() > kMaxJobCount) {
    context_.environment.counters.increment("drop.custody_queue_full");
    // The new job waits, so the least urgent one does too.
    jobs_.erase(std::ranges::max_element(jobs_, {}, [](const auto& item) {
      const Job& job = item.second;
      const bool is_feed = job.request.fetch_class == FetchClass::feed_handover;
      return std::tuple(job.is_waiting(), !is_feed, job.get_rank());
    }));
  }
}

void FetchQueue::run_jobs() {
  check_running_fetches();
  while (true) {
    const auto [job, layer_count] = select_next_job();
    if (!job) return;
    const SegmentKey key = job->request.key;
    if (layer_count > 1 || job->request.fetch_class > FetchClass::clip_handover)
      transfer_started_at_ = context_.environment.now();
    job->fetched_layer_count = layer_count;
    job->written_layer_count = job->request.held_layer_count;
    job->operation = context_.directory.resolve_stream(
        key.stream, kResolveTimeout, std::bind_front(&FetchQueue::on_stream_resolved, this, key));
  }
}

void FetchQueue::check_running_fetches() {
  std::vector<SegmentKey> due_keys;
  for (const auto& [key, job] : jobs_) {
    if (job.check_at <= context_.environment.now()) {
      due_keys.push_back(key);
    } else if (job.check_at != TimePoint::max()) {
      timer_.start_no_later_than(job.check_at);
    }
  }
  for (const SegmentKey key : due_keys) {
    Job& job = jobs_.at(key);
    job.check_at = TimePoint::max();
    if (const auto layers = std::exchange(job.unwritten_layers, std::nullopt)) {
      write_layers(job, *layers);
    } else {
      end_fetch(key, nullptr, /*has_timed_out=*/true);
    }
  }
}

unsigned FetchQueue::choose_layer_count(const Job& job) const {
  const Request& request = job.request;
  const bool is_clip =
      request.fetch_class == FetchClass::clip_handover || request.fetch_class == FetchClass::import;
  // All of a clip is on offer at once, and its publisher may leave at any time.
  const bool needs_base_first = is_clip && request.held_layer_count == 0;
  const bool is_nearly_full = context_.store.get_pinned_bytes() + kLastBytes > capacity_bytes_;
  return job.is_layer_by_layer || needs_base_first || is_nearly_full ? request.held_layer_count + 1
                                                                     : request.layer_count;
}

std::pair<FetchQueue::Job*, unsigned> FetchQueue::select_next_job() {
  const TimePoint now = context_.environment.now();
  // By class, the fetches of a base layer alone, and the others.
  std::array<std::array<int, 2>, kClassCount> fetch_counts{};
  const auto get_counts = [&](const Job& job) -> auto& {
    return fetch_counts[static_cast<std::size_t>(job.request.fetch_class)];
  };
  for (const auto& [key, job] : jobs_) {
    if (job.fetched_layer_count > 0) ++get_counts(job)[job.fetched_layer_count > 1 ? 1 : 0];
  }
  const TimePoint cpu_free_at =
      transfer_started_at_ + context_.environment.cpu_limits.transfer_interval;
  const bool has_cpu = now >= cpu_free_at;
  if (!has_cpu) timer_.start_no_later_than(cpu_free_at);
  std::pair<Job*, unsigned> best{nullptr, 0};
  for (auto& [key, job] : jobs_) {
    const Request& request = job.request;
    const bool is_handover = request.fetch_class <= FetchClass::clip_handover;
    if (!job.is_waiting() || (!is_handover && !has_cpu) ||
        unsynced_bytes_ > (is_handover ? kMaxUnsyncedHandoverBytes : kMaxUnsyncedBytes) ||
        (best.first && best.first->get_rank() < job.get_rank()))
      continue;
    const ClassState& state = get_class_state(job);
    const auto [base_count, other_count] = get_counts(job);
    const unsigned layer_count = choose_layer_count(job);
    // A repair that keeps its slots busy would only double its fetches and writes.
    const bool may_fetch_base =
        layer_count == 1 || !request.is_from_custodian() ||
        (request.fetch_class == FetchClass::repair && now > state.completed_at + kSegmentDuration);
    if (request.not_before > now) {
      timer_.start_no_later_than(request.not_before);
    } else if (layer_count > 1 && other_count < state.slot_count && has_cpu) {
      best = {&job, layer_count};
    } else if (request.held_layer_count == 0 && base_count < kBaseSlotCount && may_fetch_base) {
      best = {&job, 1};
    }
  }
  return best;
}

void FetchQueue::on_stream_resolved(SegmentKey key, const Result<StreamPtr>& served_stream) {
  Job& job = jobs_.at(key);
  const std::optional<NodeId> holder = job.request.get_holder();
  // A revoked key can sign other bytes for the same segment, so those come only from a pole.
  const auto route = holder ? context_.routes.find_route(*holder) : std::nullopt;
  const bool is_repair = job.request.is_from_custodian() && route && route->is_pole;
  const auto find_stream = [&](SegmentKey sought) {
    return is_repair ? find_repairable_stream(context_.directory, sought)
                     : context_.directory.find_stream(sought.stream);
  };
  const auto stream = served_stream ? served_stream : find_stream(key);
  const SegmentKey stored_key = stream ? get_stored_key(**stream, key.segment) : key;
  const auto source = stream ? find_stream(stored_key) : stream;
  if (!source || (*source)->cut) {
    context_.environment.counters.increment("drop.custody_stream_unknown");
    jobs_.erase(key);
    return timer_.start_after(0s);
  }
  job.started_at = context_.environment.now();
  if (job.request.held_layer_count == 0) {
    job.check_at = job.started_at + kBaseFetchTimeout;
    timer_.start_no_later_than(job.check_at);
  }
  // The publisher of a cut does not hold its segments.
  const bool needs_search = !is_repair && (*stream)->cut && holder == (*stream)->origin;
  job.operation = context_.transport.fetch_segment(
      {.stream = *source,
       .segment = stored_key.segment,
       .layer_count = job.fetched_layer_count,
       .purpose = Purpose::transfer,
       .timeout = job.fetched_layer_count == 1 ? kBaseFetchTimeout : kMaxRequestLifetime,
       .holder = needs_search ? std::nullopt : holder,
       .on_progress = std::bind_front(&FetchQueue::on_fetch_progress, this, key),
       .is_repair = is_repair,
       .is_handover = job.request.fetch_class <= FetchClass::clip_handover && route &&
                      can_carry_handover(*route, **source)},
      [this, key](const Result<Segment>& segment) {
        const Job& fetched = jobs_.at(key);
        const TimePoint deadline =
            fetched.started_at + (segment ? kMaxRequestLifetime : kBaseFetchTimeout);
        end_fetch(key, segment ? &*segment : nullptr, context_.environment.now() >= deadline);
      });
}

void FetchQueue::on_fetch_progress(SegmentKey key, const Segment& segment) {
  Job& job = jobs_.at(key);
  if (job.written_layer_count > 0 || segment.layers.empty()) return;
  if (!std::exchange(job.unwritten_layers, segment)) {
    const bool is_path_slow = get_class_state(job).slot_count == 1;
    job.check_at = context_.environment.now() + (is_path_slow ? 0s : kBaseWriteDelay);
    timer_.start_no_later_than(job.check_at);
  }
}

void FetchQueue::end_fetch(SegmentKey key, const Segment* segment, bool has_timed_out) {
  Job& job = jobs_.at(key);
  record_fetch_time(job, has_timed_out);
  const bool had_several_layers = job.fetched_layer_count > job.request.held_layer_count + 1;
  const OperationHandle operation = std::move(job.operation);
  job.fetched_layer_count = 0;
  job.check_at = TimePoint::max();
  job.unwritten_layers.reset();
  timer_.start_after(0s);
  if (segment && segment->layers.size() > job.written_layer_count)
    return write_layers(job, *segment);
  on_fetch_failed(job, has_timed_out, had_several_layers);
}

void FetchQueue::record_fetch_time(const Job& job, bool has_timed_out) {
  if (job.fetched_layer_count == 1) return;
  ClassState& state = get_class_state(job);
  const TimePoint now = context_.environment.now();
  if (has_timed_out) {
    state.slot_count = 1;
  } else if (now < job.started_at + kFastFetchTime) {
    state.slot_count = std::min(state.slot_count + 1, kMaxSlotCount);
    state.completed_at = now;
  }
}

void FetchQueue::on_fetch_failed(Job& job, bool has_timed_out, bool had_several_layers) {
  Request& request = job.request;
  if (had_several_layers && !has_timed_out) {
    job.is_layer_by_layer = true;
    return;
  }
  context_.environment.counters.increment("custody.fetch_failed");
  // A publisher's timeouts mean a full channel, which further requests would only load.
  if (request.failure_count < request.fallback_holders.size() &&
      (request.is_from_custodian() || !has_timed_out)) {
    ++request.failure_count;
    job.is_layer_by_layer = false;
    return;
  }
  // The holder's offers, which back off, retry a path that carries no base layer.
  if (has_timed_out && job.written_layer_count == 0) {
    std::erase_if(jobs_, [&](const auto& item) {
      return &item.second != &job && item.second.is_waiting() &&
             item.second.request.holder == request.holder;
    });
  }
  job.has_failed = true;
  requeue_job(request.key);
}

void FetchQueue::write_layers(Job& job, const Segment& segment) {
  const std::size_t byte_count = count_bytes(segment, job.written_layer_count);
  unsynced_bytes_ += byte_count;
  job.written_layer_count = segment.layers.size();
  ++job.unsynced_write_count;
  const auto on_synced = std::bind_front(&FetchQueue::on_segment_synced, this, job.request.key,
                                         segment.manifest->key, byte_count);
  const Result<> result = context_.store.store_segment(segment, on_synced);
  if (!result) on_synced(tl::unexpected(result.error()));
}

void FetchQueue::on_segment_synced(SegmentKey key, SegmentKey stored_key, std::size_t byte_count,
                                   const Result<unsigned>& count) {
  unsynced_bytes_ -= byte_count;
  timer_.start_after(0s);
  Job& job = jobs_.at(key);
  --job.unsynced_write_count;
  const Request request = job.request;
  const bool has_grown = count && *count > request.held_layer_count;
  job.has_failed |= !has_grown;
  if (has_grown) job.request.held_layer_count = *count;
  if (!count) {
    failed_until_ = context_.environment.now() + kStorageBackoff;
    std::erase_if(jobs_,
                  [&](const auto& item) { return item.first != key && item.second.is_waiting(); });
  }
  requeue_job(key);
  if (!count) return request.on_storage_failed();
  if (has_grown) request.on_stored(stored_key, *count);
}

void FetchQueue::requeue_job(SegmentKey key) {
  Job& job = jobs_.at(key);
  if (!job.is_waiting()) return;
  if (job.has_failed || has_storage_failed() ||
      job.request.held_layer_count >= job.request.layer_count) {
    jobs_.erase(key);
  } else {
    job.sequence = ++last_sequence_;
  }
}

}  // namespace ridgecast::custody
