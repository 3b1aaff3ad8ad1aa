#pragma once

#include "directory/directory.hpp"
#include "routing/router.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {

/// The publishers that were neighbours, with no feed, until their keys expired; kept on disk. Such
/// a publisher loses its routes and is in no record, so only its neighbours can tell an operator.
class ExpiredKeyRoster {
 public:
  ExpiredKeyRoster(Environment& environment, const TrustStore& trust, const Directory& directory);

  /// Call it once a second.
  void record_neighbors(const std::vector<NeighborInfo>& neighbors);
  /// Returns the most recent ones that are not revoked.
  std::vector<ExpiredKey> list_keys() const;

 private:
  struct RecentNeighbor {
    CertificatePtr certificate;
    TimePoint heard_at;
  };

  void add_key(NodeId id, const Certificate& certificate);
  void store_keys();

  Environment& environment_;
  const TrustStore& trust_;
  const Directory& directory_;
  std::map<NodeId, RecentNeighbor> recent_neighbors_;
  /// Newest first.
  std::vector<ExpiredKey> keys_;
};

}  // namespace ridgecast::telemetry
