#pragma once

#include "consumer/consumer.hpp"
#include "directory/directory.hpp"

namespace ridgecast {

/// A camera that still runs takes its name back within this time of the end of a later version.
inline constexpr Duration kTakeoverTime = 6s;

/// Returns true if `stream` is `known` with another revision or length. Records other than a
/// revision change the length, in either direction, and a revocation can void a revision.
bool is_revision_of(const Stream& stream, const Stream& known);

/// Fails with ErrorCode::withdrawn if all of `stream` has expired. It still resolves then, if a cut
/// needs its record or if its length is not certain.
Result<StreamPtr> check_retention(const Directory& directory, const StreamPtr& stream);

/// Returns where to go on after `segment` was refused as withdrawn: a later segment if it has
/// expired, or `segment` itself if the directory does not confirm the refusal. Fails with
/// ErrorCode::withdrawn if nothing is left to play.
Result<SegmentNumber> find_resume_segment(const Directory& directory, const Stream& stream,
                                          SegmentNumber segment);

/// Decides which record one viewer plays. A live viewer plays what the name resolves to now, any
/// other keeps its version, and both get that version's current length.
class StreamFollower {
 public:
  /// `is_resuming`: the viewer has been playing the version in `name`, and may leave it if live.
  StreamFollower(Environment& environment, const Directory& directory, Consumer& consumer,
                 ndn::Name name, bool is_resuming = false);

  /// Returns true if resolve_stream() may give another result. It reads only local state.
  bool is_lookup_due() const;
  /// Gives the record to play. Fails with ErrorCode::withdrawn if there is none any more; any other
  /// error leaves the previous result in force. The handle must not outlive this object.
  /// `is_stalled`: the viewer waits for a segment, so a replaced feed's length is measured, which
  /// takes an inventory. See Consumer::measure_replaced_feed().
  [[nodiscard]] OperationHandle resolve_stream(bool is_live, Callback<StreamPtr> on_done,
                                               bool is_stalled = false);
  /// Returns true if the name means a higher version than the one that is played.
  bool is_superseded() const { return is_superseded_; }
  /// Returns the time until which another version may continue a feed whose end the viewer saw.
  TimePoint get_takeover_deadline() const;

 private:
  class Lookup;

  /// Chooses between what the name resolves to and the viewer's own version.
  Result<StreamPtr> choose_stream(bool is_live, const Result<StreamPtr>& head,
                                  const Result<StreamPtr>& own);
  void record_result(const Result<StreamPtr>& result);
  /// Returns true if the directory's record `local` differs from the one behind `stream_`.
  bool has_record_changed(const Result<StreamPtr>& local) const;
  bool can_change_version(bool is_live) const;
  std::uint64_t get_head_version() const;

  Environment& environment_;
  const Directory& directory_;
  Consumer& consumer_;
  ndn::Name name_;
  StreamPtr stream_;
  /// The viewer has played a running feed, as opposed to having opened a recording.
  bool has_played_live_;
  bool is_superseded_ = false;
  /// `stream_` has a measured length, and its record has none.
  bool is_measured_ = false;
  std::uint64_t checked_version_ = 0;
  /// When the name was first seen to resolve to a version that has ended.
  std::optional<TimePoint> off_air_since_;
  TimePoint retry_at_;
  TimePoint revalidate_at_;
};

}  // namespace ridgecast
