#include "custody/advertiser.hpp"

namespace ridgecast::custody {
namespace {

constexpr Duration kReviewDelay = 10s;
/// Expiry and withdrawals shrink the ranges without a notice.
constexpr Duration kIdleReviewInterval = 10min;
/// Above these bits, a version counts seconds; see choose_version().
constexpr unsigned kVersionRandomBitCount = 20;
/// A range that still grows is advertised up to the next multiple of these, about 8 minutes, so
/// that it seldom changes.
constexpr SegmentNumber kGrowthSegmentMask = 255;
constexpr std::uint64_t kGrowthVersionMask = (std::uint64_t{512} << kVersionRandomBitCount) - 1;
/// Versions that follow each other within this many seconds always share a range.
constexpr std::int64_t kMaxJoinedGapSeconds = 30;

/// Returns the approximate time of publication, in seconds.
std::int64_t estimate_seconds(PublishedPosition position) {
  return static_cast<std::int64_t>(position.version >> kVersionRandomBitCount) +
         position.segment * (kSegmentDuration / 1s);
}

/// Returns the seconds between two consecutive ranges, or nothing if they cannot be joined.
std::optional<std::int64_t> measure_gap(const HeldRange& earlier, const HeldRange& later) {
  if (earlier.is_distant != later.is_distant || earlier.first.origin != later.first.origin)
    return std::nullopt;
  const std::int64_t seconds = estimate_seconds(later.first) - estimate_seconds(earlier.last);
  const bool is_next_version = later.first.segment == 0 && seconds <= kMaxJoinedGapSeconds;
  return is_next_version ? 0 : std::max<std::int64_t>(seconds, 1);
}

}  // namespace

std::vector<HeldRange> merge_ranges(std::vector<HeldRange> ranges, std::size_t max_count) {
  std::ranges::sort(
      ranges, {}, [](const HeldRange& range) { return std::pair(range.is_distant, range.first); });
  std::vector<std::pair<std::int64_t, std::size_t>> gaps;
  for (std::size_t index = 1; index < ranges.size(); ++index) {
    if (const auto gap = measure_gap(ranges[index - 1], ranges[index]))
      gaps.emplace_back(*gap, index);
  }
  std::ranges::sort(gaps);
  std::vector<bool> is_joined(ranges.size());
  std::size_t count = ranges.size();
  for (const auto& [seconds, index] : gaps) {
    if (seconds > 0 && count <= max_count) break;
    is_joined[index] = true;
    --count;
  }
  std::vector<HeldRange> merged;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (!is_joined[index]) merged.push_back(ranges[index]);
    merged.back().last = std::max(merged.back().last, ranges[index].last);
  }
  if (merged.size() <= max_count) return merged;
  std::ranges::stable_sort(merged, std::greater(), [](const HeldRange& range) {
    return estimate_seconds(range.last) - estimate_seconds(range.first);
  });
  merged.resize(max_count);
  return merged;
}

Advertiser::Advertiser(const CustodyContext& context, const Ledger& ledger,
                       const DistantCopyHolder& distant_copies, HolderMap& map)
    : context_(context),
      ledger_(ledger),
      distant_copies_(distant_copies),
      map_(map),
      timer_(context.environment.scheduler, [this] { review_ranges(); }) {
  schedule_review();
}

void Advertiser::record_growth(StreamId stream) {
  growing_streams_.insert(stream);
  schedule_review();
}

void Advertiser::schedule_review() {
  timer_.start_no_later_than(context_.environment.now() + kReviewDelay);
}

void Advertiser::review_ranges() {
  timer_.start_after(growing_streams_.empty() ? kIdleReviewInterval : kReviewDelay);
  SegmentSets sets;
  StreamPtr stream;
  for (const auto& [key, obligation] : ledger_.get_obligations()) {
    const StreamId id = obligation.stored_key.stream;
    if (!stream || stream->id != id)
      stream = context_.directory.find_stored_stream(id).value_or(nullptr);
    // Only a search finds out which of several holders has the most layers.
    if (!stream ||
        context_.store.get_layer_count(obligation.stored_key) < stream->layer_kbps.size())
      continue;
    SegmentSet& segments = sets[id];
    segments.add(segments.end(),
                 SegmentInterval(obligation.stored_key.segment, obligation.stored_key.segment + 1));
  }
  std::vector<HeldRange> ranges;
  add_ranges(sets, /*is_distant=*/false, ranges);
  add_ranges(distant_copies_.get_segments(), /*is_distant=*/true, ranges);
  map_.set_local_ranges(merge_ranges(std::move(ranges), HolderMap::kMaxRangeCount));
  was_growing_ = !std::exchange(growing_streams_, {}).empty();
}

void Advertiser::add_ranges(const SegmentSets& sets, bool is_distant,
                            std::vector<HeldRange>& ranges) const {
  for (const auto& [id, segments] : sets) {
    const auto stream = context_.directory.find_stored_stream(id);
    if (!stream || segments.empty()) continue;
    const auto get_position = [&](SegmentNumber segment) {
      return PublishedPosition{(*stream)->origin, (*stream)->version, segment};
    };
    const std::size_t first_index = ranges.size();
    for (const SegmentInterval& interval : segments)
      ranges.push_back(
          {get_position(interval.lower()), get_position(interval.upper() - 1), is_distant});
    if (!growing_streams_.contains(id) || !(was_growing_ || (*stream)->is_running_feed())) continue;
    // Segments arrive out of order, so the gaps and both ends would change at each review.
    const PublishedPosition last = ranges.back().last;
    ranges.resize(first_index + 1);
    HeldRange& range = ranges.back();
    range.first.segment &= ~kGrowthSegmentMask;
    range.last = last;
    if ((*stream)->kind == StreamKind::clip) {
      range.last = {last.origin, last.version | kGrowthVersionMask, 0};
      range.last = std::max(range.last, last);
    } else {
      range.last.segment |= kGrowthSegmentMask;
    }
  }
}

}  // namespace ridgecast::custody
