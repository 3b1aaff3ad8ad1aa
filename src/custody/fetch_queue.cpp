#include "custody/fetch_queue.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::size_t kMaxJobCount = 256;
constexpr int kMaxBaseFetchCount = 4;
constexpr int kMaxEnhancementFetchCount = 3;
constexpr Duration kResolveTimeout = 2s;
constexpr Duration kBaseFetchTimeout = 4s;
constexpr Duration kStorageBackoff = 20s;

}  // namespace

FetchQueue::FetchQueue(const CustodyContext& context)
    : context_(context),
      enhancement_slot_count_(kMaxEnhancementFetchCount),
      start_timer_(context.environment.scheduler, [this] { start_jobs(); }) {}

void FetchQueue::add_request(Request request) {
  start_timer_.start_after(0s);
  if (const auto found = jobs_.find(request.key); found != jobs_.end()) {
    Request& queued = found->second.request;
    request.held_layer_count = queued.held_layer_count;
    if (request.holder == queued.holder && request.fallback_holders == queued.fallback_holders)
      request.failure_count = queued.failure_count;
    if (request.layer_count >= queued.layer_count) queued = std::move(request);
    return;
  }
  const SegmentKey key = request.key;
  jobs_[key] = {std::move(request), ++last_sequence_};
  if (jobs_.size() > kMaxJobCount) {
    context_.environment.counters.increment("drop.custody_queue_full");
    jobs_.erase(std::ranges::max_element(jobs_, {},
                                         [](const auto& item) { return item.second.get_rank(); }));
  }
}

void FetchQueue::start_jobs() {
  while (Job* job = select_next_job()) {
    const SegmentKey key = job->request.key;
    job->is_running = true;
    job->operation = context_.directory.resolve_stream(
        key.stream, kResolveTimeout, std::bind_front(&FetchQueue::on_stream_resolved, this, key));
  }
}

FetchQueue::Job* FetchQueue::select_next_job() {
  const auto get_class = [](const Job& job) { return std::min(job.request.held_layer_count, 1U); };
  std::array free_slot_counts{kMaxBaseFetchCount, enhancement_slot_count_};
  for (const auto& [key, job] : jobs_) {
    if (job.is_running) --free_slot_counts[get_class(job)];
  }
  Job* best = nullptr;
  for (auto& [key, job] : jobs_) {
    if (job.is_running || free_slot_counts[get_class(job)] <= 0) continue;
    if (job.request.not_before > context_.environment.now()) {
      start_timer_.start_no_later_than(job.request.not_before);
    } else if (!best || job.get_rank() < best->get_rank()) {
      best = &job;
    }
  }
  return best;
}

void FetchQueue::on_stream_resolved(SegmentKey key, const Result<StreamPtr>& served_stream) {
  Job& job = jobs_[key];
  const std::optional<NodeId> holder = job.request.get_holder();
  // A revoked key can sign other bytes for the same segment, so those come only from a pole.
  const auto route = holder ? context_.routes.find_route(*holder) : std::nullopt;
  const bool is_repair = job.request.is_repair && route && route->is_pole;
  const auto find_stream = [&](SegmentKey sought) {
    return is_repair ? find_repairable_stream(context_.directory, sought)
                     : context_.directory.find_stream(sought.stream);
  };
  const auto stream = served_stream ? served_stream : find_stream(key);
  const SegmentKey stored_key = stream ? get_stored_key(**stream, key.segment) : key;
  const auto source = stream ? find_stream(stored_key) : stream;
  if (!source || (*source)->cut) {
    context_.environment.counters.increment("drop.custody_stream_unknown");
    return erase_job(key);
  }
  const unsigned held_count = job.request.held_layer_count;
  const Duration timeout = held_count == 0 ? kBaseFetchTimeout : kMaxRequestLifetime;
  job.deadline = context_.environment.now() + timeout;
  // The publisher of a cut does not hold its segments.
  const bool needs_search = !is_repair && (*stream)->cut && holder == (*stream)->origin;
  job.operation =
      context_.transport.fetch_segment({.stream = *source,
                                        .segment = stored_key.segment,
                                        .layer_count = held_count + 1,
                                        .purpose = Purpose::transfer,
                                        .timeout = timeout,
                                        .holder = needs_search ? std::nullopt : holder,
                                        .is_repair = is_repair},
                                       std::bind_front(&FetchQueue::on_segment_fetched, this, key));
}

void FetchQueue::on_segment_fetched(SegmentKey key, const Result<Segment>& segment) {
  Job& job = jobs_[key];
  const bool has_timed_out = context_.environment.now() >= job.deadline;
  if (job.request.held_layer_count > 0) {
    enhancement_slot_count_ =
        has_timed_out ? 1 : std::min(enhancement_slot_count_ + 1, kMaxEnhancementFetchCount);
  }
  if (!segment || segment->layers.size() <= job.request.held_layer_count) {
    context_.environment.counters.increment("custody.fetch_failed");
    // A publisher's timeouts mean a full channel, which further requests would only load.
    if (job.request.failure_count < job.request.fallback_holders.size() &&
        (job.request.is_repair || !has_timed_out)) {
      ++job.request.failure_count;
      job.is_running = false;
      return start_timer_.start_after(0s);
    }
    if (has_timed_out && job.request.held_layer_count == 0) drop_waiting_jobs(job.request.holder);
    return erase_job(key);
  }
  const auto on_synced =
      std::bind_front(&FetchQueue::on_segment_synced, this, key, segment->manifest->key);
  const Result<> result = context_.store.store_segment(*segment, on_synced);
  if (!result) on_synced(tl::unexpected(result.error()));
}

void FetchQueue::on_segment_synced(SegmentKey key, SegmentKey stored_key,
                                   const Result<unsigned>& count) {
  Request request = std::move(jobs_[key].request);
  erase_job(key);
  if (!count) {
    failed_until_ = context_.environment.now() + kStorageBackoff;
    std::erase_if(jobs_, [](const auto& item) { return !item.second.is_running; });
    return request.on_storage_failed();
  }
  if (*count <= request.held_layer_count) return;
  request.on_stored(stored_key, *count);
  request.held_layer_count = *count;
  if (*count < request.layer_count && !has_storage_failed()) add_request(std::move(request));
}

void FetchQueue::drop_waiting_jobs(std::optional<NodeId> holder) {
  std::erase_if(jobs_, [&](const auto& item) {
    return !item.second.is_running && item.second.request.holder == holder;
  });
}

void FetchQueue::erase_job(SegmentKey key) {
  jobs_.erase(key);
  start_timer_.start_after(0s);
}

}  // namespace ridgecast::custody
