#pragma once

#include <map>

#include "directory/record_ages.hpp"
#include "directory/show_document.hpp"
#include "security/trust_store.hpp"

namespace ridgecast::directory {

/// Keeps each signer's latest complete document of a kind and subject, and the parts of later ones.
/// The result does not depend on the order of arrival.
class ShowTable {
 public:
  bool is_superseded(const ShowPart& part, NodeId signer, Fingerprint fingerprint) const;
  /// `part` must not be superseded. Returns the records that it supersedes.
  std::vector<Fingerprint> insert_part(const ShowPart& part, NodeId signer,
                                       Fingerprint fingerprint);
  /// See Directory::list_show_documents().
  std::vector<ShowDocument> list_documents(ShowKind kind, const TrustStore& trust,
                                           const RecordAges& ages) const;
  std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  using Key = std::tuple<ShowKind, ndn::Name, NodeId>;
  using Rank = std::pair<std::uint64_t /*sequence*/, std::uint8_t /*part count*/>;
  /// By index. Of two records with one index, the greater fingerprint holds.
  using Parts = std::map<std::uint8_t, std::pair<Fingerprint, Buffer>>;

  static bool is_complete(const std::pair<const Rank, Parts>& document) {
    return document.second.size() == document.first.second;
  }

  /// Only the first document of a key can be complete.
  std::map<Key, std::map<Rank, Parts>> documents_;
  std::size_t used_bytes_ = 0;
};

}  // namespace ridgecast::directory
