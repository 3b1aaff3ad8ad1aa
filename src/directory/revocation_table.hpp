#pragma once

#include <map>

#include "directory/stream_entry.hpp"

namespace ridgecast::directory {

/// The union of each key's revocations of the highest generation, and all their orders to erase.
class RevocationTable {
 public:
  /// The effect of revocations on one record.
  struct Effect {
    bool is_void = false;
    SegmentNumber segment_limit = kAnySegment;
    /// The revocation that proves it.
    std::optional<Fingerprint> revocation;
  };

  struct Cutoff : RevocationCutoff {
    Fingerprint fingerprint = 0;
  };

  void add_revocation(const Revocation& revocation, Fingerprint fingerprint);
  void add_cutoff(const RevocationCutoff& cutoff, Fingerprint fingerprint);
  /// Applies the lists of kept records, but no cutoff.
  Effect get_effect(const Provenance& record) const;
  /// Returns the cutoff that accompanies the revocation of `key_id` in force, or null.
  const Cutoff* find_cutoff(NodeId key_id) const;
  /// Returns the first segment of `entry` that a revocation has ordered erased, or kAnySegment.
  SegmentNumber get_erasure_limit(const StreamEntry& entry) const;
  /// Returns the generation of the revocation of `key_id` in force, if there is one.
  std::optional<std::uint32_t> find_generation(NodeId key_id) const;
  /// Returns a record that revokes `key_id` in that generation.
  std::optional<Fingerprint> find_revocation(NodeId key_id) const;
  /// Returns true if the revocations of `key_id` keep any record.
  bool has_kept_records(NodeId key_id) const;
  std::uint32_t get_highest_generation() const { return highest_generation_; }

 private:
  struct RevokedKey {
    std::uint32_t generation = 0;
    Fingerprint revocation = 0;
  };
  using KeyGeneration = std::pair<NodeId, std::uint32_t>;

  std::map<NodeId, RevokedKey> keys_;
  /// For the generations in force, and for higher ones that are preliminary.
  std::map<KeyGeneration, std::map<Fingerprint, Effect>> kept_records_;
  std::map<KeyGeneration, Cutoff> cutoffs_;
  /// For each kept record, its limit in each generation that orders an erasure.
  std::map<Fingerprint, std::map<std::uint32_t, SegmentNumber>> erasure_limits_;
  std::uint32_t highest_generation_ = 0;
};

}  // namespace ridgecast::directory
