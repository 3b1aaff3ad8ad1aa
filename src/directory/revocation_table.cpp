#include "directory/revocation_table.hpp"

#include <utility>

namespace ridgecast::directory {
namespace {

void raise_erasure_limit(std::map<std::uint32_t, RevocationTable::ErasureLimit>& limits,
                         std::uint32_t generation, const RevocationTable::ErasureLimit& limit) {
  auto& known = limits.try_emplace(generation, limit).first->second;
  if (limit.segment > known.segment) known = limit;
}

}  // namespace

void RevocationTable::add_revocation(const Revocation& revocation, Fingerprint fingerprint) {
  highest_generation_ = std::max(highest_generation_, revocation.generation);
  if (!has_prerequisites(revocation)) {
    pending_revocations_[fingerprint] = revocation;
    return;
  }
  apply_revocation(revocation, fingerprint);
  if (revocation.is_preliminary)
    add_prerequisite({revocation.key_id, revocation.generation}, fingerprint);
}

bool RevocationTable::has_prerequisites(const Revocation& revocation) const {
  const auto known = prerequisites_.find({revocation.key_id, revocation.generation});
  return (known == prerequisites_.end() ? 0 : known->second.size()) >=
         revocation.prerequisite_count;
}

void RevocationTable::add_prerequisite(KeyGeneration generation, Fingerprint fingerprint) {
  prerequisites_[generation].insert(fingerprint);
  std::erase_if(pending_revocations_, [this](const auto& item) {
    if (!has_prerequisites(item.second)) return false;
    apply_revocation(item.second, item.first);
    return true;
  });
}

void RevocationTable::apply_pending_revocations() {
  for (const auto& [fingerprint, revocation] : std::exchange(pending_revocations_, {}))
    apply_revocation(revocation, fingerprint);
}

void RevocationTable::apply_revocation(const Revocation& revocation, Fingerprint fingerprint) {
  if (revocation.is_erasure && !revocation.is_preliminary) {
    erased_keys_.insert(revocation.key_id);
    for (const KeptRecord& record : revocation.kept_records) {
      raise_erasure_limit(erasure_limits_[record.fingerprint], revocation.generation,
                          {record.segment_limit, record.fingerprint, fingerprint});
    }
  }
  const NodeId key_id = revocation.key_id;
  if (find_generation(key_id) > revocation.generation) return;
  if (!revocation.is_preliminary) {
    keys_[key_id] = {revocation.generation, fingerprint, revocation.cutoff_delay.has_value()};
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
  add_prerequisite({cutoff.key_id, cutoff.generation}, fingerprint);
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

bool RevocationTable::has_cutoff(NodeId key_id) const {
  const auto key = keys_.find(key_id);
  // An earlier release's revocation shows its cutoff only by what it keeps.
  return key != keys_.end() &&
         (key->second.has_cutoff_delay || kept_records_.contains({key_id, key->second.generation}));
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

std::optional<RevocationTable::Cutoff> RevocationTable::find_pending_cutoff(NodeId key_id) const {
  std::optional<Cutoff> cutoff;
  for (const auto& [fingerprint, revocation] : pending_revocations_) {
    if (revocation.key_id != key_id || !revocation.cutoff_delay ||
        revocation.generation <= (cutoff ? cutoff->generation : find_generation(key_id))) {
      continue;
    }
    cutoff = Cutoff{{key_id, revocation.generation, {}, *revocation.cutoff_delay}, fingerprint};
  }
  return cutoff;
}

RevocationTable::ErasureLimit RevocationTable::get_erasure_limit(const StreamEntry& entry) const {
  // Each generation was confirmed with its highest limit, and no later one withdraws the order.
  std::map<std::uint32_t, ErasureLimit> confirmed_limits;
  for (const Revision& revision : entry.revisions) {
    const auto limits = erasure_limits_.find(revision.provenance.fingerprint);
    if (limits == erasure_limits_.end()) continue;
    for (const auto& [generation, limit] : limits->second)
      raise_erasure_limit(confirmed_limits, generation, limit);
  }
  ErasureLimit lowest_limit;
  for (const auto& [generation, limit] : confirmed_limits) {
    if (limit.segment < lowest_limit.segment) lowest_limit = limit;
  }
  return lowest_limit;
}

}  // namespace ridgecast::directory
