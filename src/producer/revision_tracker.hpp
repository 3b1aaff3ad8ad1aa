#pragma once

#include <map>
#include <set>

#include "custody/custody_context.hpp"

namespace ridgecast::producer {

/// Asks poles to confirm the final revisions of a node's feeds, and the renewals of its clips.
/// Receipts do not show them: a pole acknowledges segments under any revision of their stream.
class RevisionTracker {
 public:
  explicit RevisionTracker(const CustodyContext& context);

  /// Starts to track `stream` if it is such a revision. The caller syncs the storage.
  void add_revision(const StreamPtr& stream);
  /// Continues to track `stream` after a restart, unless poles had confirmed it.
  void load_revision(const StreamPtr& stream);
  void erase_revision(StreamId id);
  bool is_pending(StreamId id) const;
  /// Returns false if `body` is no RevisionMessage.
  bool on_datagram(NodeId source, ByteSpan body);

 private:
  struct PendingRevision {
    StreamPtr stream;
    std::set<NodeId> confirming_poles;
    std::size_t round_count = 0;
  };

  /// Returns the poles to which this node has a route, nearest first.
  std::vector<NodeId> list_poles() const;
  void send_queries();

  const CustodyContext& context_;
  std::map<StreamId, PendingRevision> pending_revisions_;
  Timer query_timer_;
};

}  // namespace ridgecast::producer
