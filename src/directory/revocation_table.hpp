#pragma once

#include <map>

#include "directory/stream_entry.hpp"

namespace ridgecast::directory {

/// The union of each key's revocations of the highest generation.
class RevocationTable {
 public:
  /// The effect of revocations on one record.
  struct Effect {
    bool is_void = false;
    SegmentNumber segment_limit = kAnySegment;
    /// The revocation that proves it.
    std::optional<Fingerprint> revocation;
  };

  void add_revocation(const Revocation& revocation, Fingerprint fingerprint);
  Effect get_effect(const Provenance& record) const;
  /// See Revocation::is_erasure.
  bool is_erasure(NodeId key_id) const;
  /// Returns true if the revocations of `key_id` keep any record.
  bool has_kept_records(NodeId key_id) const;
  std::uint32_t get_highest_generation() const { return highest_generation_; }

 private:
  struct RevokedKey {
    std::uint32_t generation = 0;
    Fingerprint revocation = 0;
    std::map<Fingerprint, Effect> kept_records;
    bool is_erasure = false;
  };

  std::map<NodeId, RevokedKey> keys_;
  std::uint32_t highest_generation_ = 0;
};

}  // namespace ridgecast::directory
