#include "consumer/stream_follower.hpp"

#include "consumer/tuning.hpp"
#include "content/naming.hpp"

namespace ridgecast {
namespace {

bool is_withdrawn(const Result<StreamPtr>& stream) {
  return !stream && stream.error().code == ErrorCode::withdrawn;
}

}  // namespace

bool is_revision_of(const Stream& stream, const Stream& known) {
  return stream.id == known.id &&
         (stream.revision != known.revision || stream.segment_count != known.segment_count);
}

Result<StreamPtr> check_retention(const Directory& directory, const StreamPtr& stream) {
  const SegmentNumber first_segment = directory.get_first_segment(stream->id);
  if (first_segment == 0 || stream->can_have_segment(first_segment)) return stream;
  return make_error(ErrorCode::withdrawn, stream->versioned_name.to_uri() + " has expired");
}

Result<SegmentNumber> find_resume_segment(const Directory& directory, const Stream& stream,
                                          SegmentNumber segment) {
  const SegmentNumber first_segment = directory.get_first_segment(stream.id);
  bool is_served = stream.can_have_segment(first_segment);
  if (stream.cut) {
    const Result<StreamPtr> source = directory.find_stream(stream.cut->source);
    is_served &= source ? (*source)->can_serve_segment(stream.cut->first_segment + segment)
                        : !is_withdrawn(source);
  }
  if (!is_served) {
    return make_error(ErrorCode::withdrawn, "the rest of " + stream.versioned_name.to_uri() +
                                                " has expired or was withdrawn");
  }
  return first_segment > segment ? directory.get_playback_start(stream) : segment;
}

/// Resolves a feed's name and then, unless that settles it, the viewer's own version.
class StreamFollower::Lookup final : public Operation {
 public:
  Lookup(StreamFollower& follower, bool is_live, bool is_stalled, Callback<StreamPtr> on_done)
      : follower_(follower),
        is_live_(is_live),
        is_stalled_(is_stalled),
        on_done_(std::move(on_done)) {
    const StreamPtr& known = follower.stream_;
    if (!known) {
      first_query_ = resolve_name(follower.name_, &Lookup::on_first_result);
    } else if (known->kind == StreamKind::live) {
      first_query_ = resolve_name(known->name, &Lookup::on_head);
    } else {
      first_query_ = resolve_name(known->versioned_name, &Lookup::on_first_result);
    }
  }

 private:
  OperationHandle resolve_name(const ndn::Name& name,
                               void (Lookup::*on_result)(const Result<StreamPtr>&)) {
    return follower_.consumer_.resolve_name(name, kLookupTimeout, std::bind_front(on_result, this));
  }

  void on_first_result(const Result<StreamPtr>& resolved) {
    const auto result =
        resolved.and_then(std::bind_front(check_retention, std::cref(follower_.directory_)));
    if (!is_withdrawn(result) || !follower_.can_change_version(is_live_))
      return finish_lookup(result);
    own_ = result;
    second_query_ = resolve_name(get_content_name(follower_.name_), &Lookup::on_late_head);
  }

  void on_late_head(const Result<StreamPtr>& head) {
    finish_lookup(follower_.choose_stream(is_live_, head, own_));
  }

  void on_head(const Result<StreamPtr>& head) {
    head_ = head;
    const Stream& known = *follower_.stream_;
    if (head && (*head)->id == known.id) return on_own_version(head);
    const Result<StreamPtr> local = follower_.directory_.find_stream(known.id);
    if (!head && !is_withdrawn(head))
      return follower_.has_record_changed(local) ? on_own_version(local) : finish_lookup(head);
    // A phone may have missed the record that ended its version.
    second_query_ = resolve_name(known.versioned_name, &Lookup::on_own_version);
  }

  void on_own_version(const Result<StreamPtr>& own) {
    finish_lookup(follower_.choose_stream(is_live_, head_, own));
  }

  void finish_lookup(const Result<StreamPtr>& result) {
    const bool may_be_replaced =
        follower_.stream_ ? follower_.is_superseded_ : parse_version(follower_.name_).has_value();
    const bool may_be_too_long =
        result && ((*result)->is_running_feed() ? may_be_replaced : (*result)->is_length_estimated);
    if (!may_be_too_long || !(is_stalled_ || follower_.is_measured_) ||
        follower_.can_change_version(is_live_))
      return deliver_result(result, false);
    measurement_ = follower_.consumer_.measure_replaced_feed(
        *result, [this, listed = *result](const StreamPtr& stream) {
          deliver_result(follower_.stream_ ? stream : check_retention(follower_.directory_, stream),
                         stream != listed);
        });
  }

  void deliver_result(const Result<StreamPtr>& result, bool is_measured) {
    if (result) follower_.is_measured_ = is_measured;
    follower_.record_result(result);
    std::exchange(on_done_, {})(Result<StreamPtr>(result));
  }

  StreamFollower& follower_;
  bool is_live_;
  bool is_stalled_;
  Callback<StreamPtr> on_done_;
  Result<StreamPtr> head_;
  Result<StreamPtr> own_;
  OperationHandle first_query_;
  OperationHandle second_query_;
  OperationHandle measurement_;
};

StreamFollower::StreamFollower(Environment& environment, const Directory& directory,
                               Consumer& consumer, ndn::Name name, bool is_resuming)
    : environment_(environment),
      directory_(directory),
      consumer_(consumer),
      name_(std::move(name)),
      has_played_live_(is_resuming) {}

bool StreamFollower::is_lookup_due() const {
  if (!stream_ || environment_.now() < retry_at_) return false;
  if (environment_.now() >= revalidate_at_) return true;
  if (has_record_changed(directory_.find_stream(stream_->id))) return true;
  if (stream_->kind != StreamKind::live) return false;
  const std::uint64_t head_version = get_head_version();
  return head_version != stream_->version && head_version != checked_version_;
}

OperationHandle StreamFollower::resolve_stream(bool is_live, Callback<StreamPtr> on_done,
                                               bool is_stalled) {
  if (stream_) checked_version_ = get_head_version();
  revalidate_at_ = environment_.now() + kConsumerTuning.revalidation_interval;
  return std::make_unique<Lookup>(*this, is_live, is_stalled, std::move(on_done));
}

TimePoint StreamFollower::get_takeover_deadline() const {
  return has_played_live_ && off_air_since_ ? *off_air_since_ + kTakeoverTime : TimePoint{};
}

bool StreamFollower::has_record_changed(const Result<StreamPtr>& local) const {
  if (!local) return is_withdrawn(local);
  return is_measured_ && (*local)->is_running_feed() ? (*local)->revision != stream_->revision
                                                     : is_revision_of(**local, *stream_);
}

bool StreamFollower::can_change_version(bool is_live) const {
  // A viewer who opened a name in the moment between two versions meant the feed.
  return is_live && (has_played_live_ || (!parse_version(name_) && off_air_since_ &&
                                          environment_.now() < *off_air_since_ + kTakeoverTime));
}

Result<StreamPtr> StreamFollower::choose_stream(bool is_live, const Result<StreamPtr>& head,
                                                const Result<StreamPtr>& own) {
  const bool can_move = can_change_version(is_live);
  if (!head) return can_move && is_withdrawn(own) && !is_withdrawn(head) ? head : own;
  const bool is_on_air = (*head)->kind == StreamKind::live && (*head)->is_running_feed();
  if (is_on_air) {
    if (can_move) off_air_since_.reset();
  } else if (!off_air_since_) {
    off_air_since_ = environment_.now();
  }
  if (is_withdrawn(own)) return can_move && is_on_air ? head : own;
  // A lower version may be the answer of a pole that has yet to learn of the viewer's.
  is_superseded_ = stream_ && (*head)->version > stream_->version;
  if (!is_superseded_ || !can_move) return own;
  if (is_on_air) return head;
  if (!own || !(*own)->is_running_feed()) return own;
  // A recording that a spare camera hands over takes the name only for a moment.
  const TimePoint deadline = *off_air_since_ + kTakeoverTime;
  if (environment_.now() >= deadline) return head;
  revalidate_at_ = deadline;
  return own;
}

void StreamFollower::record_result(const Result<StreamPtr>& result) {
  const TimePoint now = environment_.now();
  if (!result) {
    retry_at_ = now + kConsumerTuning.version_check_interval;
    revalidate_at_ = now + 2 * kConsumerTuning.max_revalidation_delay;
    return;
  }
  const Stream& stream = **result;
  if (stream_ && stream_->id != stream.id) is_superseded_ = false;
  // A phone learns of other versions of the name only by asking for the name.
  if (!stream_ && has_played_live_) revalidate_at_ = now;
  if (!stream_ && !stream.is_running_feed() && stream.kind == StreamKind::live)
    off_air_since_ = now;
  has_played_live_ |= stream.is_running_feed();
  stream_ = *result;
}

std::uint64_t StreamFollower::get_head_version() const {
  return directory_.find_head(stream_->name).value_or(HeadVersion{}).version;
}

}  // namespace ridgecast
