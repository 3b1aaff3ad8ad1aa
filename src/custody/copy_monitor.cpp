#include "custody/copy_monitor.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

/// The number is the format version.
constexpr std::string_view kDegradedPrefix = "degraded/1/";
constexpr Duration kCountAnswerTimeout = 3s;
constexpr Duration kCountTimeout = 30s;
constexpr Duration kMinRecountInterval = 5s;
/// These bound the average rate of queries while segments have too few copies.
constexpr Duration kRecountIntervalPerStream = 1s;
constexpr Duration kSiteWideIntervalPerPole = 100ms;
/// A segment is lost once no pole has had it for this long, which outlasts routing's convergence.
constexpr Duration kAbsenceTimeout = 30s;

using CopyCounts =
    boost::icl::interval_map<SegmentNumber, unsigned, boost::icl::partial_absorber, std::less,
                             boost::icl::inplace_plus, boost::icl::inter_section, SegmentInterval>;

/// Returns those of `segments` that have fewer than `min_count` copies.
SegmentSet select_segments_below(SegmentSet segments, const CopyCounts& counts, int min_count) {
  if (min_count <= 0) return {};
  for (const auto& [range, count] : counts) {
    if (std::cmp_greater_equal(count, min_count)) segments -= range;
  }
  return segments;
}

}  // namespace

CopyMonitor::CopyMonitor(const CustodyContext& context, Ledger& ledger, Replicator& replicator,
                         const SegmentSetTable& released)
    : context_(context),
      ledger_(ledger),
      replicator_(replicator),
      released_(released),
      degraded_(context.environment, kDegradedPrefix),
      timer_(context.environment.scheduler, [this] { start_due_count(); }) {
  for (const StreamId stream : degraded_.list_streams()) update_obligations(stream, {});
  replicator.set_holder_listener([this] { schedule_all_counts(); });
  context.routes.sleep_roster.add_listener([this](NodeId pole) {
    if (!replicator_.get_peers().is_holder(pole)) return;
    ++sleep_count_;
    for (const StreamId stream : released_.list_streams()) outdated_streams_.insert(stream);
    schedule_all_counts();
  });
}

void CopyMonitor::schedule_count(StreamId stream) {
  streams_[stream].due_at = std::min(streams_[stream].due_at, context_.environment.now());
  timer_.start_after(0s);
}

void CopyMonitor::schedule_all_counts() {
  for (const StreamId stream : released_.list_streams()) schedule_count(stream);
}

void CopyMonitor::schedule_retry(StreamId stream) {
  const auto waiting_count = std::ranges::count_if(
      streams_, [](const auto& item) { return item.second.due_at != TimePoint::max(); });
  const Duration delay = std::max(kMinRecountInterval, kRecountIntervalPerStream * waiting_count);
  streams_[stream].due_at = std::min(streams_[stream].due_at, context_.environment.now() + delay);
}

bool CopyMonitor::on_datagram(NodeId source, ByteSpan body) {
  const auto page = decode_inventory_page(body);
  if (page && collector_) collector_->on_page_received(source, *page);
  return page.has_value();
}

void CopyMonitor::discard_count(SegmentKey key) {
  degraded_.remove_segments(key.stream, key.segment, key.segment + 1);
}

void CopyMonitor::erase_stream(StreamId stream) {
  degraded_.erase_stream(stream);
  streams_.erase(stream);
  outdated_streams_.erase(stream);
}

bool CopyMonitor::has_pole_in_reach() const {
  return std::ranges::any_of(context_.routes.list_routes(), &RouteInfo::is_pole);
}

void CopyMonitor::start_due_count() {
  while (!collector_ && !streams_.empty()) {
    auto& [id, state] = *std::ranges::min_element(
        streams_, {}, [](const auto& item) { return item.second.due_at; });
    if (state.due_at == TimePoint::max()) return;
    if (state.due_at > context_.environment.now()) return timer_.start_at(state.due_at);
    // A publisher that is out of range must not conclude that its poles have lost anything.
    if (!has_pole_in_reach()) return timer_.start_after(kRecountIntervalPerStream);
    state.due_at = TimePoint::max();
    if (released_.get_segments(id).empty()) {
      outdated_streams_.erase(id);
      continue;
    }
    const auto stream = context_.directory.find_stream(id);
    stream ? start_count(*stream, /*is_site_wide=*/false) : schedule_retry(id);
  }
}

void CopyMonitor::start_count(StreamPtr stream, bool is_site_wide) {
  InventoryCollector::Request request{
      .stream = stream->id, .timeout = kCountTimeout, .answer_timeout = kCountAnswerTimeout};
  if (context_.identity.certificate->role == KeyRole::pole)
    request.nodes.insert(context_.identity.get_id());
  for (const RouteInfo& route : context_.routes.list_routes()) {
    // The route to a sleeping pole lasts for some seconds.
    if (replicator_.get_peers().is_unresponsive(route.destination) &&
        context_.environment.now() < context_.routes.sleep_roster.get_wake_time(route.destination))
      continue;
    if (route.is_pole && (is_site_wide || replicator_.get_peers().is_holder(route.destination)))
      request.nodes.insert(route.destination);
  }
  if (is_site_wide) {
    next_site_wide_at_ =
        context_.environment.now() + kSiteWideIntervalPerPole * std::ssize(request.nodes);
  }
  request.send_query = [this](NodeId pole, const InventoryQuery& query) {
    context_.environment.counters.increment("custody.count_queries");
    context_.datagrams.send_datagram(pole, DatagramPort::custodian, encode_inventory_query(query));
  };
  SegmentSet segments = released_.get_segments(stream->id);
  request.on_done = [this, count = Count{std::move(stream), std::move(segments), is_site_wide,
                                         sleep_count_}](const InventoryCollector&) {
    timer_.start_after(0s);
    finish_count(count, *std::exchange(collector_, nullptr));
  };
  collector_ = std::make_unique<InventoryCollector>(context_.environment, std::move(request));
}

void CopyMonitor::finish_count(const Count& count, const InventoryCollector& collector) {
  const StreamId id = count.stream->id;
  if (released_.get_segments(id).empty()) return;
  if (!has_pole_in_reach()) return schedule_retry(id);
  // The retention period of a feed's first segments may already have ended on a pole.
  const SegmentSet segments =
      (count.segments & released_.get_segments(id)) -
      SegmentInterval(0, context_.directory.get_playback_start(*count.stream));
  CopyCounts counts;
  for (const auto& [pole, runs] : collector.get_runs_by_pole()) {
    for (const Inventory::Run& run : runs) {
      if (run.layer_count < count.stream->layer_kbps.size()) continue;
      counts += std::pair(SegmentInterval(run.first, run.get_end()), 1U);
      replicator_.watch_pole(pole);
    }
  }
  const SegmentSet unconfirmed = select_segments_below(segments, counts, kCustodyCopyCount);
  const TimePoint now = context_.environment.now();
  if (!unconfirmed.empty() && !count.is_site_wide && now >= next_site_wide_at_)
    return start_count(count.stream, /*is_site_wide=*/true);

  // A holder that has missed only this round may have any segment, but confirms none.
  const auto answers = collector.list_answers();
  const int unknown_count =
      std::ranges::count_if(replicator_.get_peers().list_responsive_holders(),
                            [&](NodeId pole) { return !answers.contains(pole); });
  const auto select_below = [&](int min_count) {
    return select_segments_below(segments, counts, min_count - unknown_count);
  };
  degraded_.set_segments(
      id, (degraded_.get_segments(id) & unconfirmed) + select_below(kCustodyCopyCount));
  if (count.sleep_count == sleep_count_) outdated_streams_.erase(id);
  StreamState& state = streams_[id];
  state.min_copy_count = 0;
  while (
      state.min_copy_count + 1 < kCustodyCopyCount &&
      select_segments_below(degraded_.get_segments(id), counts, state.min_copy_count + 1).empty())
    ++state.min_copy_count;
  const SegmentSet absent = select_below(1);
  state.absent_segments = select_segments_below(state.absent_segments, counts, 1) & segments;
  if (count.is_site_wide && !(absent - state.absent_segments).empty()) {
    state.absent_segments += absent;
    state.absent_since = now;
  }
  if (!unconfirmed.empty()) schedule_retry(id);
  update_obligations(id, segments - absent);
}

void CopyMonitor::update_obligations(StreamId stream, const SegmentSet& copied_segments) {
  for (const auto& item : get_stream_range(ledger_.get_obligations(), stream)) {
    const SegmentKey key = item.first;
    Obligation& obligation = *ledger_.find_obligation(key);
    obligation.is_degraded = boost::icl::contains(degraded_.get_segments(stream), key.segment);
    obligation.has_counted_copy = boost::icl::contains(copied_segments, key.segment);
    if (obligation.is_handed_over) replicator_.review_obligation(key);
  }
}

SegmentSet CopyMonitor::list_degraded_segments(StreamId stream) const {
  return degraded_.get_segments(stream) & released_.get_segments(stream);
}

SegmentSet CopyMonitor::list_lost_segments(StreamId stream) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end() || found->second.absent_segments.empty() ||
      context_.environment.now() < found->second.absent_since + kAbsenceTimeout)
    return {};
  SegmentSet segments = found->second.absent_segments & list_degraded_segments(stream);
  for (const auto& [key, obligation] : get_stream_range(ledger_.get_obligations(), stream)) {
    if (!replicator_.is_evicted(key, obligation)) segments -= key.segment;
  }
  return segments;
}

unsigned CopyMonitor::get_min_copy_count(StreamId stream) const {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? 0 : found->second.min_copy_count;
}

}  // namespace ridgecast::custody
