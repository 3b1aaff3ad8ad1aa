#include "directory/revocation_table.hpp"

namespace ridgecast::directory {

void RevocationTable::add_revocation(const Revocation& revocation, Fingerprint fingerprint) {
  highest_generation_ = std::max(highest_generation_, revocation.generation);
  RevokedKey& key = keys_[revocation.key_id];
  if (revocation.generation < key.generation) return;
  if (revocation.generation > key.generation) key = {revocation.generation};
  key.revocation = fingerprint;
  key.is_erasure |= revocation.is_erasure;
  for (const KeptRecord& record : revocation.kept_records) {
    Effect& effect = key.kept_records[record.fingerprint];
    if (record.segment_limit <= effect.segment_limit) {
      effect = {.segment_limit = record.segment_limit, .revocation = fingerprint};
    }
  }
}

RevocationTable::Effect RevocationTable::get_effect(const Provenance& record) const {
  const auto key = keys_.find(record.signer);
  if (key == keys_.end()) return {};
  const auto kept = key->second.kept_records.find(record.fingerprint);
  if (kept != key->second.kept_records.end()) return kept->second;
  return {.is_void = true, .revocation = key->second.revocation};
}

bool RevocationTable::has_kept_records(NodeId key_id) const {
  const auto key = keys_.find(key_id);
  return key != keys_.end() && !key->second.kept_records.empty();
}

bool RevocationTable::is_erasure(NodeId key_id) const {
  const auto key = keys_.find(key_id);
  return key != keys_.end() && key->second.is_erasure;
}

}  // namespace ridgecast::directory
