#pragma once

#include <boost/intrusive/list.hpp>

#include "audience/counts.hpp"
#include "base/environment.hpp"
#include "base/token_bucket.hpp"
#include "player/session_meter.hpp"

namespace ridgecast::audience {

/// How long an ended session stays in the counts.
inline constexpr Duration kAudienceWindow = 5min;
/// More than one telemetry report can hold. Phones can report any number of invented stages.
inline constexpr std::size_t kMaxStageCount = 128;

/// What a pole knows of one session.
struct SessionSample {
  StageId stage{};
  /// The page's own claim, which is not trusted.
  player::SessionOutcome outcome;
  /// The highest live delay of a segment that this pole has sent.
  Duration max_live_delay{};
  /// The nominal rate of the latest segment; 0 unless the page is being sent video.
  std::uint32_t kbps = 0;
};

/// A connection to a page, or another source of one running session. Destruction removes it from
/// its ledger.
class AudienceMember : public boost::intrusive::list_base_hook<
                           boost::intrusive::tag<AudienceMember>,
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~AudienceMember() = default;
  /// Returns a value that is equal for all connections of one phone.
  virtual std::uint64_t get_client_key() const = 0;
  /// Returns the running session, if any.
  virtual std::optional<SessionSample> sample_session() const = 0;
};

class LedgerObserver {
 public:
  virtual ~LedgerObserver() = default;
  virtual void on_member_added() = 0;
  virtual void on_session_ended(const SessionSample& sample) = 0;
};

/// Counts the sessions at one node. A running session counts only at the pole that its phone
/// is connected to, so the sum over all poles has each session once, however often it roams.
class AudienceLedger {
 public:
  explicit AudienceLedger(Environment& environment) : environment_(environment) {}

  /// Returns a key for a page on this host, such as one behind a proxy, whose address is unknown.
  std::uint64_t allocate_client_key() { return --last_client_key_; }
  /// `observer` must exist while members are added and sessions end.
  void set_observer(LedgerObserver& observer) { observer_ = &observer; }
  void add_member(AudienceMember& member);
  bool has_members() const { return !members_.empty(); }
  std::optional<SessionSample> sample_newest_session() const;
  /// Drops `sample` if the phone with `client_key` reports ended sessions too often.
  void add_ended_session(std::uint64_t client_key, const SessionSample& sample);
  /// Counts one running session for each phone, and those that have ended within kAudienceWindow.
  /// Beyond kMaxStageCount, the stages with the fewest sessions count as StageId::other.
  std::vector<StageAudience> count_sessions();

 private:
  using StageCounts = std::map<StageId, AudienceCounts>;

  void erase_expired_buckets();

  Environment& environment_;
  LedgerObserver* observer_ = nullptr;
  std::uint64_t last_client_key_ = 0;
  /// Newest first.
  boost::intrusive::list<AudienceMember,
                         boost::intrusive::base_hook<AudienceMember::list_base_hook>,
                         boost::intrusive::constant_time_size<false>>
      members_;
  /// The ended sessions, by the time at which they expire.
  std::map<TimePoint, StageCounts> buckets_;
  /// One phone adds at most 38 ended sessions to the window.
  TokenBucketTable ended_budgets_{1021, TokenBucket(10s, 8)};
};

}  // namespace ridgecast::audience
