#include "directory/revocation_table.hpp"

namespace ridgecast::directory {

void RevocationTable::add_revocation(const Revocation& revocation, Fingerprint fingerprint) {
  highest_generation_ = std::max(highest_generation_, revocation.generation);
  if (revocation.is_erasure && !revocation.is_preliminary) {
    for (const KeptRecord& record : revocation.kept_records) {
      SegmentNumber& limit = erasure_limits_[record.fingerprint][revocation.generation];
      limit = std::max(limit, record.segment_limit);
    }
  }
  const NodeId key_id = revocation.key_id;
  if (find_generation(key_id) > revocation.generation) return;
  if (!revocation.is_preliminary) {
    keys_[key_id] = {revocation.generation, fingerprint};
    kept_records_.erase(kept_records_.lower_bound({key_id, 0}),
                        kept_records_.lower_bound({key_id, revocation.generation}));
  }
  for (const KeptRecord& record : revocation.kept_records) {
    Effect& effect = kept_records_[{key_id, revocation.generation}][record.fingerprint];
    if (record.segment_limit <= effect.segment_limit) {
      effect = {.segment_limit = record.segment_limit, .revocation = fingerprint};
    }
  }
}

void RevocationTable::add_cutoff(const RevocationCutoff& cutoff, Fingerprint fingerprint) {
  // A later run must not take the generation of one that was interrupted after its cutoff.
  highest_generation_ = std::max(highest_generation_, cutoff.generation);
  Cutoff& known = cutoffs_[{cutoff.key_id, cutoff.generation}];
  if (fingerprint >= known.fingerprint) known = {cutoff, fingerprint};
}

RevocationTable::Effect RevocationTable::get_effect(const Provenance& record) const {
  const auto key = keys_.find(record.signer);
  if (key == keys_.end()) return {};
  const auto records = kept_records_.find({record.signer, key->second.generation});
  if (records != kept_records_.end()) {
    const auto kept = records->second.find(record.fingerprint);
    if (kept != records->second.end()) return kept->second;
  }
  return {.is_void = true, .revocation = key->second.revocation};
}

bool RevocationTable::has_kept_records(NodeId key_id) const {
  const auto key = keys_.find(key_id);
  return key != keys_.end() && kept_records_.contains({key_id, key->second.generation});
}

std::optional<Fingerprint> RevocationTable::find_revocation(NodeId key_id) const {
  const auto key = keys_.find(key_id);
  return key == keys_.end() ? std::nullopt : std::optional(key->second.revocation);
}

std::optional<std::uint32_t> RevocationTable::find_generation(NodeId key_id) const {
  const auto key = keys_.find(key_id);
  return key == keys_.end() ? std::nullopt : std::optional(key->second.generation);
}

const RevocationTable::Cutoff* RevocationTable::find_cutoff(NodeId key_id) const {
  const auto generation = find_generation(key_id);
  const auto cutoff = generation ? cutoffs_.find({key_id, *generation}) : cutoffs_.end();
  return cutoff == cutoffs_.end() ? nullptr : &cutoff->second;
}

SegmentNumber RevocationTable::get_erasure_limit(const StreamEntry& entry) const {
  // Each generation was confirmed with its highest limit, and no later one withdraws the order.
  std::map<std::uint32_t, SegmentNumber> confirmed_limits;
  for (const Revision& revision : entry.revisions) {
    const auto limits = erasure_limits_.find(revision.provenance.fingerprint);
    if (limits == erasure_limits_.end()) continue;
    for (const auto& [generation, limit] : limits->second)
      confirmed_limits[generation] = std::max(confirmed_limits[generation], limit);
  }
  SegmentNumber lowest_limit = kAnySegment;
  for (const auto& [generation, limit] : confirmed_limits)
    lowest_limit = std::min(lowest_limit, limit);
  return lowest_limit;
}

}  // namespace ridgecast::directory
