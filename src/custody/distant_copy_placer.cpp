#include "custody/distant_copy_placer.hpp"

#include "routing/jitter.hpp"

namespace ridgecast::custody {
namespace {

/// Routes, advertisements and repairs settle first.
constexpr Duration kFirstPassDelay = 4min;
constexpr Duration kPassInterval = 60s;
constexpr Duration kTargetTimeout = 3 * kPassInterval;
/// After this long without a reply, a pole's fourth copies are made again.
constexpr Duration kDistantLossTimeout = 30min;
constexpr Duration kSearchResetInterval = 15min;
constexpr std::size_t kMaxDatagramCount = 8;
constexpr std::size_t kMaxDistantPoleCount = 32;

void subtract_sets(SegmentSets& sets, const SegmentSets& subtracted_sets) {
  for (const auto& [stream, segments] : subtracted_sets) {
    const auto found = sets.find(stream);
    if (found != sets.end() && (found->second -= segments).empty()) sets.erase(found);
  }
}

SegmentSets intersect_sets(SegmentSets sets, const SegmentSets& other_sets) {
  SegmentSets difference = sets;
  subtract_sets(difference, other_sets);
  subtract_sets(sets, difference);
  return sets;
}

void add_sets(SegmentSets& sets, const SegmentSets& added_sets) {
  for (const auto& [stream, segments] : added_sets) sets[stream] += segments;
}

}  // namespace

DistantCopyPlacer::DistantCopyPlacer(const CustodyContext& context, const Ledger& ledger,
                                     const Replicator& replicator, const HolderMap& map)
    : context_(context),
      random_(static_cast<std::uint64_t>(context.identity.get_id())),
      ledger_(ledger),
      replicator_(replicator),
      map_(map),
      timer_(context.environment.scheduler, [this] { run_pass(); }) {
  timer_.start_after(kFirstPassDelay);
}

void DistantCopyPlacer::run_pass() {
  const TimePoint now = context_.environment.now();
  timer_.start_after(routing::add_jitter(random_, kPassInterval));
  if (target_ && now > poles_.at(*target_).heard_at + kTargetTimeout) target_.reset();
  SegmentSets unplaced_sets = list_owned_segments();
  std::erase_if(poles_, [&](auto& item) {
    auto& [pole, state] = item;
    const bool is_unused = state.epoch && state.confirmed_sets.empty() && pole != target_;
    return is_unused || now > state.heard_at + kDistantLossTimeout;
  });
  for (auto& [pole, state] : poles_)
    state.confirmed_sets = intersect_sets(std::move(state.confirmed_sets), unplaced_sets);
  for (const auto& [pole, state] : poles_) subtract_sets(unplaced_sets, state.confirmed_sets);
  // A segment is fetched only after the known poles have had a pass to say that they have it.
  const SegmentSets missing_sets = intersect_sets(unplaced_sets, queried_sets_);
  subtract_sets(unplaced_sets, missing_sets);
  add_advertising_poles(unplaced_sets);
  queried_sets_ = missing_sets;
  for (const SegmentSets& part : split_segment_sets(unplaced_sets, kMaxDatagramCount))
    add_sets(queried_sets_, part);
  for (const auto& [pole, state] : poles_) {
    if (!context_.routes.find_route(pole)) continue;
    send_offers(pole, unplaced_sets, /*should_fetch=*/false);
    if (pole == target_ && !missing_sets.empty())
      send_offers(pole, missing_sets, /*should_fetch=*/true);
  }
  if (!target_ && !queried_sets_.empty()) probe_next_candidate();
}

SegmentSets DistantCopyPlacer::list_owned_segments() {
  const PeerTable& peers = replicator_.get_peers();
  SegmentSets sets;
  std::map<NodeId, std::size_t> shared_counts;
  for (const auto& [key, obligation] : ledger_.get_obligations()) {
    boost::container::static_vector<NodeId, kMaxCopyCount> poles;
    for (const Copy& copy : obligation.copies) {
      if (peers.count_valid_layers(obligation, copy) >= obligation.layer_count)
        poles.push_back(copy.pole);
    }
    if (obligation.stored_key != key || poles.size() + 1 < kCustodyCopyCount ||
        std::ranges::min(poles) < context_.identity.get_id())
      continue;
    const auto stream = context_.directory.find_stored_stream(key.stream);
    if (!stream || context_.store.get_layer_count(key) < (*stream)->layer_kbps.size()) continue;
    SegmentSet& segments = sets[key.stream];
    segments.add(segments.end(), SegmentInterval(key.segment, key.segment + 1));
    for (const NodeId pole : poles) ++shared_counts[pole];
  }
  custodians_.clear();
  for (const auto& [pole, count] : shared_counts) custodians_.push_back(pole);
  std::ranges::stable_sort(custodians_, std::greater(),
                           [&](NodeId pole) { return shared_counts[pole]; });
  custodians_.resize(std::min(custodians_.size(), kMaxNamedCustodianCount));
  return sets;
}

void DistantCopyPlacer::add_advertising_poles(const SegmentSets& sets) {
  for (const auto& [id, segments] : sets) {
    const StreamPtr stream = *context_.directory.find_stored_stream(id);
    for (const SegmentInterval& range : segments) {
      // A pole that has less than this stride of a range may be missed, which costs a fifth copy.
      constexpr SegmentNumber kStride = 32;
      for (SegmentNumber segment = range.lower(); segment < range.upper(); segment += kStride) {
        for (const NodeId pole :
             map_.list_holders({stream->origin, stream->version, segment}, /*is_distant=*/true)) {
          if (poles_.size() < kMaxDistantPoleCount)
            poles_.try_emplace(pole, DistantPole{.heard_at = context_.environment.now()});
        }
      }
    }
  }
}

void DistantCopyPlacer::probe_next_candidate() {
  const TimePoint now = context_.environment.now();
  if (now >= search_reset_at_) {
    search_reset_at_ = now + kSearchResetInterval;
    probed_poles_.clear();
    min_cost_ = 0;
  }
  std::vector<RouteInfo> routes = context_.routes.list_routes();
  std::erase_if(routes, [&](const RouteInfo& route) {
    return !route.is_pole || route.destination == context_.identity.get_id();
  });
  std::ranges::stable_sort(routes, {}, &RouteInfo::cost);
  // The estimate of the cost may exceed that of the farthest pole.
  const auto found = std::ranges::find_if(routes, [&](const RouteInfo& route) {
    return route.cost >= std::min<std::uint64_t>(min_cost_, routes.back().cost) &&
           !probed_poles_.contains(route.destination);
  });
  candidate_.reset();
  if (found == routes.end()) return;
  candidate_ = found->destination;
  probed_poles_.insert(*candidate_);
  send_offers(*candidate_, {}, /*should_fetch=*/false);
}

void DistantCopyPlacer::on_reply(NodeId source, const DistantReply& reply) {
  const bool is_candidate = source == candidate_;
  if (!is_candidate && !poles_.contains(source)) return;
  if (is_candidate) candidate_.reset();
  if (is_candidate && !reply.is_accepting()) {
    if (reply.min_hop_count < kMinDistantHopCount) {
      const double hop_count = std::max<double>(reply.hop_count, 1);
      const double missing_hop_count = kMinDistantHopCount - reply.min_hop_count - 0.75;
      min_cost_ = std::max<std::uint64_t>(min_cost_, context_.routes.find_route(source)->cost *
                                                         (1 + missing_hop_count / hop_count));
    }
    if (!target_) probe_next_candidate();
    return;
  }
  DistantPole& pole = poles_[source];
  pole.heard_at = context_.environment.now();
  if (std::exchange(pole.epoch, reply.epoch).value_or(reply.epoch) != reply.epoch) {
    // It is asked again before any other pole copies them.
    pole = {.heard_at = pole.heard_at};
    return;
  }
  add_sets(pole.confirmed_sets, intersect_sets(reply.segments, queried_sets_));
  if (!target_ && reply.is_accepting()) target_ = source;
  if (target_ == source && !reply.is_accepting()) target_.reset();
}

void DistantCopyPlacer::send_offers(NodeId pole, const SegmentSets& sets, bool should_fetch) {
  for (SegmentSets& part : split_segment_sets(sets, kMaxDatagramCount)) {
    context_.environment.counters.increment("custody.distant_offers");
    context_.datagrams.send_datagram(
        pole, DatagramPort::distant_copy,
        encode_distant_offer({should_fetch, custodians_, std::move(part)}));
  }
}

}  // namespace ridgecast::custody
