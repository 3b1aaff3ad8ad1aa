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

  /// The first segment that `revocation` orders erased, of the feed that `revision` describes.
  struct ErasureLimit {
    SegmentNumber segment = kAnySegment;
    Fingerprint revision = 0;
    Fingerprint revocation = 0;
  };

  struct Cutoff : RevocationCutoff {
    Fingerprint fingerprint = 0;
  };

  /// A revocation whose prerequisites are missing is pending, and get_effect() ignores it.
  void add_revocation(const Revocation& revocation, Fingerprint fingerprint);
  void add_cutoff(const RevocationCutoff& cutoff, Fingerprint fingerprint);
  bool has_pending_revocations() const { return !pending_revocations_.empty(); }
  void apply_pending_revocations();
  /// Applies the lists of kept records, but no cutoff.
  Effect get_effect(const Provenance& record) const;
  /// Returns the cutoff that accompanies the revocation of `key_id` in force, or null.
  const Cutoff* find_cutoff(NodeId key_id) const;
  /// Returns the cutoff that a pending revocation of `key_id` states, without its Unix time.
  std::optional<Cutoff> find_pending_cutoff(NodeId key_id) const;
  /// Returns the first segment of `entry` that a revocation has ordered erased, or kAnySegment.
  ErasureLimit get_erasure_limit(const StreamEntry& entry) const;
  /// Returns the generation of the revocation of `key_id` in force, if there is one.
  std::optional<std::uint32_t> find_generation(NodeId key_id) const;
  /// Returns a record that revokes `key_id` in that generation.
  std::optional<Fingerprint> find_revocation(NodeId key_id) const;
  /// Returns true if the revocation of `key_id` in force has a cutoff, even one that keeps nothing.
  bool has_cutoff(NodeId key_id) const;
  /// Returns true if a revocation of `key_id`, of any generation, has ordered an erasure.
  bool has_erasure(NodeId key_id) const { return erased_keys_.contains(key_id); }
  std::uint32_t get_highest_generation() const { return highest_generation_; }

 private:
  struct RevokedKey {
    std::uint32_t generation = 0;
    Fingerprint revocation = 0;
    bool has_cutoff_delay = false;
  };
  using KeyGeneration = std::pair<NodeId, std::uint32_t>;

  bool has_prerequisites(const Revocation& revocation) const;
  void add_prerequisite(KeyGeneration generation, Fingerprint fingerprint);
  void apply_revocation(const Revocation& revocation, Fingerprint fingerprint);

  std::map<NodeId, RevokedKey> keys_;
  /// The preliminary revocations and the cutoffs.
  std::map<KeyGeneration, std::set<Fingerprint>> prerequisites_;
  std::map<Fingerprint, Revocation> pending_revocations_;
  /// For the generations in force, and for higher ones that are preliminary.
  std::map<KeyGeneration, std::map<Fingerprint, Effect>> kept_records_;
  std::map<KeyGeneration, Cutoff> cutoffs_;
  /// For each kept record, its limit in each generation that orders an erasure.
  std::map<Fingerprint, std::map<std::uint32_t, ErasureLimit>> erasure_limits_;
  std::set<NodeId> erased_keys_;
  std::uint32_t highest_generation_ = 0;
};

}  // namespace ridgecast::directory
