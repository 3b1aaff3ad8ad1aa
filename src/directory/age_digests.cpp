#include "directory/age_digests.hpp"

#include <cmath>

namespace ridgecast::directory {
namespace {

constexpr unsigned kDigestHashBitCount = 16;
constexpr std::uint64_t kAgeSumMask = ~std::uint64_t{0} >> kDigestHashBitCount;
/// How much the delays differ with which a record reaches two neighbours.
constexpr Age kArrivalJitter = 100ms;
/// Makes the neighbours copy a calendar age that decides the state of a stream.
constexpr Age kCalendarAgeIncrement = 10s;

void append_age(const RecordStore& store, Fingerprint fingerprint, SyncReply& reply) {
  const auto [age, calendar_age] = store.get_ages().get_report(fingerprint);
  if (calendar_age > 0s) {
    reply.calendar_ages.resize(reply.ages.size());
    reply.calendar_ages.push_back(std::min<std::int64_t>(calendar_age.count(), UINT32_MAX));
  }
  reply.fingerprints.push_back(fingerprint);
  reply.ages.push_back(age.count());
}

std::uint64_t compute_age_digest(const RecordStore& store, FingerprintRange range) {
  std::uint64_t hash = 0;
  std::uint64_t age_sum = 0;
  for (const Fingerprint fingerprint : store.get_index().get_fingerprints().list_range(range)) {
    hash ^= fingerprint;
    age_sum += store.get_ages().get_age(fingerprint).count();
    if (store.get_index().depends_on_calendar_age(fingerprint))
      age_sum += kCalendarAgeIncrement.count();
  }
  return hash << (64 - kDigestHashBitCount) | (age_sum & kAgeSumMask);
}

/// A range in which both nodes hold the same records.
struct RangeDifference {
  FingerprintRange range;
  std::int64_t record_count = 0;
  /// The remote sum of ages minus the local one.
  Age excess_age{};

  Age get_mean_excess() const { return excess_age / record_count; }
};

std::vector<RangeDifference> compare_digests(const RecordStore& store,
                                             std::span<const std::uint64_t> digests) {
  std::vector<RangeDifference> differences;
  for (std::size_t index = 0; index < digests.size(); ++index) {
    const FingerprintRange range = FingerprintRange{}.get_child(index);
    const auto record_count = std::ssize(store.get_index().get_fingerprints().list_range(range));
    const std::uint64_t local_digest = compute_age_digest(store, range);
    if (record_count == 0 || (local_digest ^ digests[index]) > kAgeSumMask) continue;
    // The shifts extend the sign of the 48-bit difference.
    const auto excess =
        static_cast<std::int64_t>((digests[index] - local_digest) << kDigestHashBitCount);
    differences.push_back({range, record_count, Age(excess >> kDigestHashBitCount)});
  }
  return differences;
}

}  // namespace

void describe_ages(const RecordStore& store, const SyncRequest& request, SyncReply& reply) {
  const auto contents = store.get_index().get_fingerprints().list_range(request.range);
  if (request.subject == SyncSubject::age_digests && contents.size() >= kAgesPerReply) {
    for (std::size_t index = 0; index < FingerprintRange::kChildCount; ++index)
      reply.child_hashes.push_back(compute_age_digest(store, request.range.get_child(index)));
    const std::span requested = request.fingerprints;
    for (const Fingerprint fingerprint :
         requested.first(std::min(requested.size(), kMaxRequestedAgeCount))) {
      if (store.get_index().get_fingerprints().contains(fingerprint))
        append_age(store, fingerprint, reply);
    }
    return;
  }
  for (const Fingerprint fingerprint : contents.first(std::min(contents.size(), kAgesPerReply)))
    append_age(store, fingerprint, reply);
}

std::vector<FingerprintRange> list_older_ranges(const RecordStore& store,
                                                std::span<const std::uint64_t> digests) {
  std::vector<RangeDifference> differences = compare_digests(store, digests);
  if (differences.empty()) return {FingerprintRange{}};
  // The reply's delay, clock drift and downtime shift all ages alike. The median measures that.
  const auto median = differences.begin() + std::ssize(differences) / 2;
  std::ranges::nth_element(differences, median, {}, &RangeDifference::get_mean_excess);
  const Age common_offset = median->get_mean_excess();
  const bool can_lower_ages = store.get_role() == NodeRole::publisher;
  if (common_offset > kAgeTolerance / 2 || (can_lower_ages && -common_offset > 2 * kAgeTolerance))
    return {FingerprintRange{}};
  std::vector<FingerprintRange> ranges;
  for (const auto& [range, record_count, excess_age] : differences) {
    const auto tolerance = kAgeTolerance + kArrivalJitter * std::sqrt(record_count);
    const Age excess = excess_age - common_offset * record_count;
    if (excess > tolerance || (can_lower_ages && -excess > tolerance)) ranges.push_back(range);
  }
  return ranges;
}

}  // namespace ridgecast::directory
