#pragma once

#include "directory/record_store.hpp"

// An age digest summarises one child of the root range: its high 16 bits are a hash of the child's
// fingerprints, and its low 48 bits are the sum of their ages in milliseconds.
namespace ridgecast::directory {

/// Fits one frame, unless it has calendar ages.
inline constexpr std::size_t kAgesPerReply = 80;
/// The most records whose ages a request for digests can ask for besides.
inline constexpr std::size_t kMaxRequestedAgeCount = 16;

/// Fills `reply` with the ages or the age digests that `request` asks for.
void describe_ages(const RecordStore& store, const SyncRequest& request, SyncReply& reply);

/// Returns the ranges in which the sender of `digests` has higher ages than `store`, or lower
/// ones if `store` is a publisher's.
std::vector<FingerprintRange> list_older_ranges(const RecordStore& store,
                                                std::span<const std::uint64_t> digests);

}  // namespace ridgecast::directory
