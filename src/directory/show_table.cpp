#include "directory/show_table.hpp"

namespace ridgecast::directory {
namespace {

/// The memory that a part takes beside its content, with a subject of the greatest length.
constexpr std::size_t kShowPartOverhead = 800;

}  // namespace

bool ShowTable::is_superseded(const ShowPart& part, NodeId signer, Fingerprint fingerprint) const {
  const auto found = documents_.find({part.kind, part.subject, signer});
  if (found == documents_.end()) return false;
  const Rank rank(part.sequence, part.count);
  const auto& first = *found->second.begin();
  if (is_complete(first) && rank < first.first) return true;
  const auto parts = found->second.find(rank);
  return parts != found->second.end() && parts->second.contains(part.index) &&
         parts->second.at(part.index).first > fingerprint;
}

std::vector<Fingerprint> ShowTable::insert_part(const ShowPart& part, NodeId signer,
                                                Fingerprint fingerprint) {
  std::vector<Fingerprint> superseded;
  const auto release_part = [&](const Parts::mapped_type& stored) {
    used_bytes_ -= kShowPartOverhead + stored.second.size();
    if (stored.first != fingerprint) superseded.push_back(stored.first);
  };
  auto& documents = documents_[{part.kind, part.subject, signer}];
  const auto document = documents.try_emplace({part.sequence, part.count}).first;
  Parts& parts = document->second;
  if (parts.contains(part.index)) release_part(parts.at(part.index));
  parts[part.index] = {fingerprint, Buffer(part.content)};
  used_bytes_ += kShowPartOverhead + part.content.size();
  while (is_complete(*document) && documents.begin() != document) {
    for (const auto& [index, stored] : documents.begin()->second) release_part(stored);
    documents.erase(documents.begin());
  }
  return superseded;
}

std::vector<ShowDocument> ShowTable::list_documents(ShowKind kind, const TrustStore& trust,
                                                    const RecordAges& ages) const {
  std::vector<ShowDocument> result;
  for (auto item = documents_.lower_bound({kind, {}, {}});
       item != documents_.end() && std::get<ShowKind>(item->first) == kind; ++item) {
    const auto& [item_kind, subject, signer] = item->first;
    const auto& document = *item->second.begin();
    if (!is_complete(document) || trust.is_revoked(signer)) continue;
    const auto& [rank, parts] = document;
    if (!result.empty() && result.back().subject == subject) {
      if (result.back().sequence > rank.first) continue;
      result.pop_back();
    }
    Bytes content;
    for (const auto& [index, stored] : parts)
      content.insert(content.end(), stored.second.begin(), stored.second.end());
    result.push_back({subject, rank.first, ages.get_age(parts.at(0).first), Buffer(content)});
  }
  return result;
}

}  // namespace ridgecast::directory
