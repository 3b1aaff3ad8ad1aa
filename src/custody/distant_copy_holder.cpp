#include "custody/distant_copy_holder.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

/// Custody and fourth copies together fill at most this share of the store.
constexpr double kMaxStoreShare = 0.75;
constexpr std::size_t kMaxBacklogRangeCount = 1024;
constexpr std::size_t kMaxBacklogStreamCount = 1024;
constexpr std::size_t kFetchWindowSize = 8;
constexpr Duration kFetchInterval = 250ms;
/// A window that takes longer shows that the path has no airtime to spare. Fetches then pause, for
/// twice as long each time.
constexpr Duration kSlowFetchTime = 6s;
constexpr Duration kMinPause = 20s;
constexpr Duration kMaxPause = 320s;
/// A copy is promoted when two reviews in a row find no custodian.
constexpr Duration kCopyReviewInterval = 5min;
/// The store evicts a fourth copy after expired video, and before a publisher's last copy.
constexpr TimePoint kEvictionRank = TimePoint::max() - 1h;

void for_each_segment(const SegmentSet& segments, const std::function<void(SegmentNumber)>& visit) {
  for (const SegmentInterval& range : segments) {
    for (SegmentNumber segment = range.lower(); segment < range.upper(); ++segment) visit(segment);
  }
}

}  // namespace

DistantCopyHolder::DistantCopyHolder(const CustodyContext& context, std::uint64_t capacity_bytes,
                                     Ledger& ledger, SurplusReleaser& releaser,
                                     FetchQueue& fetch_queue, const HolderMap& map,
                                     Listeners listeners)
    : context_(context),
      capacity_bytes_(capacity_bytes),
      ledger_(ledger),
      releaser_(releaser),
      fetch_queue_(fetch_queue),
      map_(map),
      listeners_(std::move(listeners)),
      fetch_timer_(context.environment.scheduler, [this] { run_fetches(); }),
      review_timer_(context.environment.scheduler, [this] { review_copies(); }) {
  for (const SegmentKey key : context.store.list_segments()) {
    if (!releaser.is_released(key) || context.store.is_pinned(key)) continue;
    const auto stream = context.directory.find_stored_stream(key.stream);
    if (stream && context.store.get_layer_count(key) >= (*stream)->layer_kbps.size() &&
        context.directory.get_custody_state(key) == CustodyState::required)
      add_copy(key);
  }
  context.directory.add_custody_listener(std::bind_front(&DistantCopyHolder::review_stream, this));
}

bool DistantCopyHolder::has_copy(SegmentKey key) const {
  const auto found = held_sets_.find(key.stream);
  return found != held_sets_.end() && boost::icl::contains(found->second, key.segment);
}

void DistantCopyHolder::add_copy(SegmentKey key) {
  if (has_copy(key)) return;
  held_sets_[key.stream] += key.segment;
  held_bytes_ += context_.store.get_segment_bytes(key);
  context_.store.retain_segment(key, kEvictionRank);
  review_timer_.start_no_later_than(context_.environment.now() + kCopyReviewInterval);
}

void DistantCopyHolder::forget_copy(SegmentKey key) {
  if (!has_copy(key)) return;
  if ((held_sets_[key.stream] -= key.segment).empty()) held_sets_.erase(key.stream);
  held_bytes_ -= std::min(held_bytes_, context_.store.get_segment_bytes(key));
  context_.store.release_segment(key);
  ++loss_count_;
}

bool DistantCopyHolder::has_room() const {
  constexpr std::uint64_t kMinFreeDiskBytes = 256 << 20;
  const auto used_bytes = static_cast<double>(context_.store.get_pinned_bytes() + held_bytes_);
  return !is_battery_low_ && !fetch_queue_.has_storage_failed() &&
         used_bytes < kMaxStoreShare * static_cast<double>(capacity_bytes_) &&
         context_.environment.storage.get_missing_bytes(kMinFreeDiskBytes) == 0;
}

unsigned DistantCopyHolder::estimate_min_hop_count(NodeId source, const DistantOffer& offer) const {
  const std::uint64_t source_cost = std::max(context_.routes.find_route(source)->cost, 1U);
  std::uint64_t min_cost = source_cost;
  for (const NodeId pole : offer.custodians) {
    if (pole == context_.identity.get_id()) return 0;
    if (const auto route = context_.routes.find_route(pole))
      min_cost = std::min<std::uint64_t>(min_cost, route->cost);
  }
  return context_.datagrams.get_datagram_hop_count() * min_cost / source_cost;
}

void DistantCopyHolder::on_offer(NodeId source, const DistantOffer& offer) {
  if (!first_epoch_) first_epoch_ = context_.environment.random.draw_bits();
  DistantReply reply{*first_epoch_ + loss_count_, has_room(),
                     static_cast<std::uint8_t>(context_.datagrams.get_datagram_hop_count()),
                     static_cast<std::uint8_t>(estimate_min_hop_count(source, offer))};
  heard_sources_.insert(source);
  for (const auto& [stream, segments] : offer.segments) {
    const auto found = held_sets_.find(stream);
    if (found != held_sets_.end()) sources_[stream] = source;
    const SegmentSet& held = reply.segments[stream] =
        found == held_sets_.end() ? SegmentSet() : found->second & segments;
    if (!offer.should_fetch || !reply.is_accepting() || held == segments ||
        (backlogs_.size() >= kMaxBacklogStreamCount && !backlogs_.contains(stream)))
      continue;
    Backlog& backlog = backlogs_[stream];
    if (std::exchange(backlog.source, source) != source) backlog.segments.clear();
    if (backlog.segments.iterative_size() < kMaxBacklogRangeCount)
      backlog.segments += segments - held;
    fetch_timer_.start_no_later_than(context_.environment.now() + kFetchInterval);
  }
  reply.segments = split_segment_sets(reply.segments, 1).front();
  context_.datagrams.send_datagram(source, DatagramPort::distant_copy, encode_distant_reply(reply));
}

void DistantCopyHolder::run_fetches() {
  const TimePoint now = context_.environment.now();
  if (!remove_ended_fetches() && now >= paused_until_) {
    context_.environment.counters.increment("custody.distant_pauses");
    pause_ = std::clamp(2 * pause_, kMinPause, kMaxPause);
    paused_until_ = now + pause_;
  }
  if (!has_room()) backlogs_.clear();
  std::vector<FetchQueue::Request> requests;
  while (now >= paused_until_ && fetch_start_times_.size() < kFetchWindowSize) {
    auto request = take_next_request();
    if (!request) break;
    fetch_start_times_[request->key] = now;
    requests.push_back(std::move(*request));
  }
  for (FetchQueue::Request& request : requests) {
    // A power loss keeps a prefix of the writes, so it leaves no copy without its mark.
    releaser_.mark_released(request.key);
    fetch_queue_.add_request(std::move(request));
  }
  if (!requests.empty()) releaser_.commit_marks();
  if (!fetch_start_times_.empty()) return fetch_timer_.start_after(kFetchInterval);
  if (!backlogs_.empty()) fetch_timer_.start_at(std::max(paused_until_, now + kFetchInterval));
}

bool DistantCopyHolder::remove_ended_fetches() {
  const TimePoint now = context_.environment.now();
  bool is_path_idle = true;
  std::erase_if(fetch_start_times_, [&](const auto& item) {
    const auto& [key, started_at] = item;
    const bool is_slow = now > started_at + kSlowFetchTime;
    const bool has_ended = !fetch_queue_.has_request(key);
    is_path_idle &= !is_slow && (!has_ended || has_copy(key));
    if (has_ended && !is_slow && has_copy(key) && now >= paused_until_) pause_ -= pause_ / 16;
    return has_ended;
  });
  return is_path_idle;
}

std::optional<FetchQueue::Request> DistantCopyHolder::take_next_request() {
  // It bounds the work for a range that an offer overstates.
  constexpr unsigned kMaxSkippedCount = 1024;
  for (unsigned count = 0; count < kMaxSkippedCount && !backlogs_.empty(); ++count) {
    auto& [id, backlog] = *backlogs_.begin();
    const SegmentKey key{id, backlog.segments.empty() ? 0 : backlog.segments.begin()->lower()};
    const auto stream = find_repairable_stream(context_.directory, key);
    if (backlog.segments.empty() || !stream || (*stream)->cut ||
        !context_.routes.find_route(backlog.source) ||
        context_.directory.get_custody_state(key) != CustodyState::required) {
      backlogs_.erase(backlogs_.begin());
      continue;
    }
    backlog.segments -= key.segment;
    if (has_copy(key) || context_.store.is_pinned(key) || fetch_queue_.has_request(key)) continue;
    const unsigned layer_count = (*stream)->layer_kbps.size();
    const auto on_stored = [this, key, layer_count](SegmentKey, unsigned stored_count) {
      if (stored_count < layer_count ||
          context_.directory.get_custody_state(key) != CustodyState::required)
        return;
      context_.environment.counters.increment("custody.distant_copies");
      add_copy(key);
      listeners_.on_stored(key.stream);
    };
    return FetchQueue::Request{.key = key,
                               .layer_count = layer_count,
                               .holder = backlog.source,
                               .fetch_class = FetchClass::distant_copy,
                               .on_stored = on_stored};
  }
  return std::nullopt;
}

void DistantCopyHolder::review_stream(StreamId stream) {
  const auto found = held_sets_.find(stream);
  if (found == held_sets_.end()) return;
  const std::uint32_t loss_count = loss_count_;
  for_each_segment(SegmentSet(found->second), [&](SegmentNumber segment) {
    if (context_.directory.get_custody_state({stream, segment}) != CustodyState::required)
      forget_copy({stream, segment});
  });
  // A feed's segments expire one at a time, and their custodians forget them too.
  if (context_.directory.get_first_segment(stream) > 0) loss_count_ = loss_count;
}

void DistantCopyHolder::review_copies() {
  const auto is_reachable = [&](NodeId pole) {
    return context_.routes.find_route(pole).has_value();
  };
  const bool can_replicate = std::ranges::count(context_.routes.list_routes(), true,
                                                &RouteInfo::is_pole) >= kCustodyCopyCount - 1;
  SegmentSets previous_orphans = std::exchange(orphaned_sets_, {});
  std::uint64_t held_bytes = 0;
  for (const auto& [id, segments] : SegmentSets(held_sets_)) {
    const auto stream = context_.directory.find_stored_stream(id);
    const bool has_source = sources_.contains(id) && heard_sources_.contains(sources_[id]);
    for_each_segment(segments, [&, id = id](SegmentNumber segment) {
      const SegmentKey key{id, segment};
      if (!stream || context_.store.get_layer_count(key) < (*stream)->layer_kbps.size())
        return forget_copy(key);
      const std::vector<NodeId> custodians =
          map_.list_holders({(*stream)->origin, (*stream)->version, segment}, /*is_distant=*/false);
      // An advertisement may have had no room for the segment.
      const bool is_orphaned =
          custodians.empty() ? !has_source : std::ranges::none_of(custodians, is_reachable);
      if (can_replicate && is_orphaned) {
        if (boost::icl::contains(previous_orphans[id], segment))
          return promote_copy(key, custodians);
        orphaned_sets_[id] += segment;
      }
      held_bytes += context_.store.get_segment_bytes(key);
    });
  }
  held_bytes_ = held_bytes;
  heard_sources_.clear();
  std::erase_if(sources_, [&](const auto& item) { return !held_sets_.contains(item.first); });
  if (!held_sets_.empty()) review_timer_.start_after(kCopyReviewInterval);
}

void DistantCopyHolder::promote_copy(SegmentKey key, std::span<const NodeId> custodians) {
  context_.environment.counters.increment("custody.distant_copies_promoted");
  Obligation& obligation = ledger_.add_obligation(key, key);
  obligation.layer_count = context_.store.get_layer_count(key);
  // It is surplus again if they return.
  for (const NodeId pole : custodians) obligation.add_earlier_holder(pole);
  obligation.is_releasable = !custodians.empty();
  releaser_.forget_release(key);
  forget_copy(key);
  listeners_.on_promoted(key);
}

}  // namespace ridgecast::custody
