#pragma once

#include <map>

#include "base/environment.hpp"
#include "cache/content_store.hpp"
#include "forwarder/pending_entry.hpp"
#include "link/face.hpp"
#include "routing/router.hpp"

namespace ridgecast {

/// Refuses the requests that would add a flow to a backbone that base layers already fill. The pole
/// at which a request enters the backbone decides, so a refusal costs no backbone airtime. The more
/// links a flow would add, the lower the load at which it is refused.
class BranchAdmission {
 public:
  /// `faces` are the node's backbone faces.
  BranchAdmission(const Scheduler& scheduler, Random& random, const RouteView& router,
                  const ContentStore& store, std::vector<Face*> faces)
      : scheduler_(scheduler),
        random_(random),
        router_(router),
        store_(store),
        faces_(std::move(faces)) {}

  /// Returns false if the waiters of `entry`, whose merged terms are `terms`, must be refused.
  bool try_admit_request(PendingEntry& entry, const RequestTerms& terms);

  /// See LivePath::is_overloaded.
  bool is_overloaded() const;
  void record_restart();

 private:
  /// Returns true if the request continues a flow that this pole or another has admitted.
  bool is_established(const PendingEntry& entry, const RequestTerms& terms) const;
  /// Returns true if `entry` is a whole segment late on an overloaded backbone, and serves only a
  /// few viewers at this pole. They freeze anyway, and their branch delays everybody else's.
  bool should_end_flow(const PendingEntry& entry, const RequestTerms& terms) const;
  bool try_admit_branch(const Stream& stream, bool is_playback);
  void record_feed(const Stream& stream);
  void detect_overload();
  /// Returns the busy ratio of the least loaded face, as far as base layers can explain it.
  double measure_base_load() const;
  void delay_next_branch();

  const Scheduler& scheduler_;
  Random& random_;
  const RouteView& router_;
  const ContentStore& store_;
  std::vector<Face*> faces_;
  /// By the name of a feed: the version that was last requested for playback, and when.
  std::map<ndn::Name, std::pair<StreamId, TimePoint>> admitted_feeds_;
  TimePoint overloaded_at_ = TimePoint::min();
  /// When the backbone last had no room even for a branch of one link.
  TimePoint full_at_ = TimePoint::min();
  TimePoint next_branch_at_;
  double transit_seconds_ = 0;
  TimePoint transit_at_;
  TimePoint restarted_at_ = TimePoint::min();
  TimePoint loaded_at_ = TimePoint::min();
};

}  // namespace ridgecast
