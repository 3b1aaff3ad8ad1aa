#include "gateway/live_playlists.hpp"

#include "consumer/stream_follower.hpp"
#include "gateway/playout/tuning.hpp"
#include "link/site_limits.hpp"

namespace ridgecast::gateway {
namespace {

/// A timeline that has had no request for this long has no players.
constexpr Duration kIdleTimelineTimeout = 30s;
/// Players join a new version this many segments before its end, however long it has run.
constexpr SegmentNumber kJoinSegmentCount = 3;

}  // namespace

/// The part of a timeline that one version fills.
struct VersionSpan {
  std::uint64_t version = 0;
  /// Null if the version is no longer served.
  StreamPtr stream;
  std::optional<SegmentNumber> segment_count;
  /// The segments that were due before the next version began.
  SegmentNumber scheduled_count = kAnySegment;
  /// The version may have gone on after the next one began.
  bool can_overlap = false;
  /// If a revocation's cutoff has shortened the version: the segments that players had before it.
  SegmentNumber original_count = 0;

  SegmentNumber count_listed_segments() const {
    const SegmentNumber count = segment_count.value_or(scheduled_count);
    return can_overlap ? std::min(count, scheduled_count) : count;
  }
};

namespace {

std::vector<VersionHistory> list_versions(const Directory& directory, const ndn::Name& name) {
  std::vector<NameHistory> page = directory.list_history({.prefix = name});
  if (page.empty() || page.front().name != name) return {};
  return std::move(page.front().versions);
}

/// Returns the record in which a feed's writer or origin gave its length, or null.
const RecordHistory* find_end_record(const VersionHistory& version) {
  if (version.revisions.back().segment_count) return &version.revisions.back();
  return version.origin_ends.empty() ? nullptr : &version.origin_ends.front();
}

/// Returns true if a timeline ends with `version`, whose successor has the age `successor_age`.
bool is_last_in_timeline(const VersionHistory& version, Duration successor_age) {
  const RecordHistory* end = find_end_record(version);
  return version.kind != StreamKind::live ||
         (version.state == VersionState::active && end && end->age > successor_age + kTakeoverTime);
}

/// Extrapolates from the last revision before the successor, which reflects backlogs and stalls.
SegmentNumber count_scheduled_segments(const VersionHistory& version, Duration successor_age) {
  const RecordHistory* schedule = &version.revisions.front();
  for (const RecordHistory& revision : version.revisions) {
    if (!revision.segment_count && revision.age >= successor_age) schedule = &revision;
  }
  return schedule->next_segment + 1 +
         static_cast<SegmentNumber>(std::max(schedule->age - successor_age, 0us) /
                                    kSegmentDuration);
}

VersionSpan create_span(const Directory& directory, const ndn::Name& name,
                        const VersionHistory& version, Duration successor_age) {
  const RecordHistory* end = find_end_record(version);
  VersionSpan span{
      .version = version.version,
      .stream = directory.find_stream(compute_stream_id(name, version.version)).value_or(nullptr),
      .scheduled_count = count_scheduled_segments(version, successor_age),
      .can_overlap = !end || end->age < successor_age};
  if (span.stream) {
    span.segment_count = span.stream->segment_count;
  } else if (end) {
    span.segment_count = end->segment_count;
  }
  if (version.is_kept_by_revocation)
    span.original_count = std::min(end ? *end->segment_count : kAnySegment, span.scheduled_count);
  return span;
}

}  // namespace

/// Measures the versions that one request adds to a timeline, and then adds them in one step, since
/// other requests update the same timeline meanwhile.
class LivePlaylists::Update final : public Operation {
 public:
  Update(LivePlaylists& owner, Request request, Callback<std::string> on_done)
      : owner_(owner),
        request_(std::move(request)),
        on_done_(std::move(on_done)),
        readiness_deadline_(now() + kTuning.query_timeout),
        timer_(owner.scheduler_, [this] { entry_ ? measure_next_span() : await_history(); }) {
    has_history() ? plan_update() : timer_.start_after(kMinRetryDelay);
  }

 private:
  TimePoint now() const { return owner_.scheduler_.now(); }

  /// A neighbour resolves names for a node that is catching up, whose own history would give wrong
  /// numbers.
  bool has_history() const {
    return owner_.directory_.is_ready() || request_.first_version == request_.stream->version;
  }

  void await_history() {
    if (has_history()) return plan_update();
    if (now() < readiness_deadline_) return timer_.start_after(kMinRetryDelay);
    std::exchange(on_done_, {})(
        make_error(ErrorCode::not_ready, "this node is catching up with the directory"));
  }

  void plan_update() {
    entry_ = owner_.find_entry(request_);
    if (!entry_) entry_ = std::make_shared<Entry>();
    previous_ = entry_->timeline.get_last_stream();
    has_players_ = previous_ && entry_->updated_at > now() - kIdleTimelineTimeout;
    if (!entry_->timeline.has_ended() && !try_plan_shared_end()) plan_spans();
    unmeasured_count_ = spans_.size();
    timer_.start_after(0s);
  }

  /// Returns true for the URL that a version's own index.m3u8 names.
  bool is_version_timeline() const {
    return request_.name == request_.stream->versioned_name &&
           request_.first_version == request_.stream->version;
  }

  /// Returns false unless another gateway has ended this timeline.
  bool try_plan_shared_end() {
    const StreamPtr& stream = request_.stream;
    const EndedPlaylists ended = owner_.inventory_service_.get_ended_playlists(stream->id);
    if (!is_version_timeline() || request_.generation >= ended.playlist_count) return false;
    spans_.push_back({stream->version, stream,
                      std::min(ended.segment_count, stream->segment_count.value_or(kAnySegment))});
    has_players_ = false;
    can_store_ = has_ended_elsewhere_ = true;
    return true;
  }

  /// Tells the other gateways of an end that no record gives. If a pole was silent, this one may
  /// be cut off from a camera that the others still reach.
  void share_end() const {
    const Stream& stream = *request_.stream;
    const auto record = owner_.directory_.find_stream(stream.id);
    if (is_version_timeline() && stream.segment_count && record && (*record)->is_running_feed() &&
        owner_.find_entry(request_) == entry_ &&
        owner_.inventory_service_.poll_stored_length(**record).has_all_poles)
      owner_.inventory_service_.record_ended_playlists(
          stream, {request_.generation + 1, *stream.segment_count});
  }

  void plan_spans() {
    const StreamPtr& stream = request_.stream;
    if (stream->is_running_feed()) {
      entry_->off_air_since.reset();
    } else {
      // A short feed can run and end between two requests.
      const bool is_new_feed =
          stream->kind == StreamKind::live && stream->version > entry_->off_air_version;
      if (is_new_feed) entry_->off_air_version = stream->version;
      if (is_new_feed || !entry_->off_air_since) entry_->off_air_since = now();
      should_end_ =
          request_.name != stream->name || now() >= *entry_->off_air_since + kTakeoverTime;
    }
    if (previous_ && previous_->id == stream->id) return add_last_span(stream);
    if (!has_players_) return plan_from_history();
    if (!request_.first_version && stream->kind != StreamKind::live) {
      // New players must get the clip alone and at once, and the others must not go back.
      should_end_ = true;
      is_replaced_by_clip_ = true;
      return add_last_span(stream);
    }
    if (stream->is_running_feed() || (should_end_ && stream->kind == StreamKind::live)) {
      if (try_continue_timeline()) add_last_span(stream);
      return;
    }
    // A recording that a spare camera hands over takes the name only for a moment.
    if (const auto current = owner_.directory_.find_stream(previous_->id)) add_last_span(*current);
  }

  void add_last_span(const StreamPtr& stream) {
    spans_.push_back({stream->version, stream, stream->segment_count});
  }

  /// Completes the version that the players have been following, and those that they have missed,
  /// as a rebuilt timeline would. Returns false if that timeline ends with one of them.
  bool try_continue_timeline() {
    auto versions = list_versions(owner_.directory_, previous_->name);
    std::erase_if(versions, [](const auto& version) { return version.kind != StreamKind::live; });
    auto version = std::ranges::find(versions, previous_->version, &VersionHistory::version);
    const auto last =
        std::ranges::find(versions, request_.stream->version, &VersionHistory::version);
    for (; version < last && last != versions.end(); ++version) {
      const Duration successor_age = std::next(version)->revisions.front().age;
      VersionSpan& span = spans_.emplace_back(
          create_span(owner_.directory_, previous_->name, *version, successor_age));
      // The records' ages decide, since the players' requests sample the time off the air too
      // rarely.
      if (!request_.first_version || !span.stream || !is_last_in_timeline(*version, successor_age))
        continue;
      span.can_overlap = false;
      should_end_ = true;
      return false;
    }
    return true;
  }

  void plan_from_history() {
    const Stream& stream = *request_.stream;
    auto versions = list_versions(owner_.directory_, stream.name);
    // Any other first version would let clients create timelines without limit.
    can_store_ = !request_.first_version ||
                 std::ranges::find(versions, request_.first_version, &VersionHistory::version) !=
                     versions.end();
    can_store_ &= request_.generation <= owner_.find_open_generation(stream);
    const std::optional<std::uint64_t> first_version = request_.name != stream.name ? stream.version
                                                       : previous_ ? previous_->version
                                                                   : request_.first_version;
    std::erase_if(versions, [&](const VersionHistory& version) {
      return version.version < first_version || version.version > stream.version ||
             (first_version && version.kind != StreamKind::live);
    });
    for (std::size_t index = 0; index < versions.size(); ++index) {
      const bool has_successor = index + 1 < versions.size();
      const Duration successor_age = has_successor ? versions[index + 1].revisions.front().age : 0s;
      const bool is_last = is_last_in_timeline(versions[index], successor_age);
      if (is_last && first_version) should_end_ = true;
      if (versions[index].version == stream.version) break;
      spans_.push_back(create_span(owner_.directory_, stream.name, versions[index], successor_age));
      if (!is_last && has_successor) continue;
      if (first_version && spans_.back().stream) {
        spans_.back().can_overlap = false;
        return;
      }
      if (!first_version) spans_.clear();
    }
    should_end_ = should_end_ && !stream.is_running_feed();
    add_last_span(request_.stream);
  }

  /// Begins with the newest span, whose first segment may have yet to be published.
  void measure_next_span() {
    const auto is_measurable = [](const VersionSpan& span) {
      return span.stream && !span.segment_count;
    };
    while (unmeasured_count_ > 0 && !is_measurable(spans_[unmeasured_count_ - 1]))
      --unmeasured_count_;
    if (unmeasured_count_ == 0 || query_count_++ == Timeline::kMaxPeriodCount)
      return finish_update();
    VersionSpan& span = spans_[--unmeasured_count_];
    query_ = owner_.live_edges_.find_live_edge(
        span.stream, [this, &span](const Result<SegmentNumber>& edge) {
          if (!edge && &span == &spans_.back()) {
            Error error = edge.error();
            // The name may mean another version by now, which the player's next request resolves.
            if (error.code == ErrorCode::withdrawn && request_.name == span.stream->name)
              error.code = ErrorCode::not_ready;
            return std::exchange(on_done_, {})(tl::unexpected(error));
          }
          if (edge) span.segment_count = *edge + 1;
          timer_.start_after(0s);
        });
  }

  void finish_update() {
    if (!previous_) {
      if (auto stored = owner_.find_entry(request_)) {
        entry_ = std::move(stored);
      } else if (!can_store_ || !owner_.try_insert_entry(request_, entry_)) {
        // A timeline that is not stored cannot time the wait for another version.
        should_end_ |= !request_.stream->is_running_feed();
      }
    }
    Timeline& timeline = entry_->timeline;
    const StreamPtr last = timeline.get_last_stream();
    const bool is_plan_current = last ? previous_ && last->id == previous_->id : true;
    if (!timeline.has_ended() && is_plan_current) {
      append_spans(timeline);
      entry_->updated_at = now();
      if (const Result<> ended = end_if_confirmed(timeline); !ended)
        return std::exchange(on_done_, {})(tl::unexpected(ended.error()));
    }
    // This URL is also the recording's, so a new player must get every segment.
    if (timeline.has_ended() && !request_.first_version)
      request_.options.window_size = kMaxPlaylistSegmentCount;
    std::exchange(on_done_, {})(timeline.build_playlist(request_.name, request_.options));
  }

  /// Fails if the players have waited too long for an end that the poles do not confirm.
  Result<> end_if_confirmed(Timeline& timeline) {
    if (has_ended_elsewhere_) {
      timeline.end_timeline();
      return {};
    }
    const StreamPtr last = timeline.get_last_stream();
    const FeedEndState state =
        last ? owner_.inventory_service_.poll_feed_end(*last) : FeedEndState::confirmed;
    if (!should_end_ || state == FeedEndState::confirmed) {
      entry_->unconfirmed_since.reset();
      if (should_end_) {
        timeline.end_timeline();
        share_end();
      }
    } else if (!entry_->unconfirmed_since) {
      entry_->unconfirmed_since = now();
    } else if (state == FeedEndState::unknown &&
               now() > *entry_->unconfirmed_since + kUnknownEndTimeout) {
      return tl::unexpected(make_unknown_end_error(*last));
    }
    return {};
  }

  /// A version's numbers follow those of its predecessor's whole span, whatever was listed of it.
  void append_spans(Timeline& timeline) const {
    std::optional<std::int64_t> offset;
    for (const VersionSpan& span : spans_) {
      if (!offset) offset = find_first_offset(timeline, span.version);
      if (offset) timeline.set_offset(span.version, *offset);
      const SegmentNumber count = span.count_listed_segments();
      if (span.stream && span.segment_count) append_span(timeline, span.stream, count, offset);
      offset = timeline.find_offset(span.version);
      if (offset) *offset += std::max(count, span.original_count);
    }
  }

  std::optional<std::int64_t> find_first_offset(const Timeline& timeline,
                                                std::uint64_t version) const {
    if (const auto offset = timeline.find_offset(version)) return offset;
    const std::uint64_t later_version =
        previous_ ? previous_->version : request_.first_version.value_or(0);
    const std::optional<std::int64_t> fallback = previous_ ? std::nullopt : std::optional(0);
    if (version >= later_version) return fallback;
    // The name has returned to a version that was running before the timeline began.
    const auto versions = list_versions(owner_.directory_, request_.stream->name);
    const auto earlier = std::ranges::find(versions, version, &VersionHistory::version);
    const auto later = std::ranges::find(versions, later_version, &VersionHistory::version);
    if (earlier == versions.end() || later == versions.end()) return fallback;
    return timeline.find_offset(later_version).value_or(0) -
           count_scheduled_segments(*earlier, later->revisions.front().age);
  }

  /// Lists `stream` up to `count`. Without an `offset`, it takes the next free numbers.
  void append_span(Timeline& timeline, const StreamPtr& stream, SegmentNumber count,
                   std::optional<std::int64_t> offset) const {
    if (const StreamPtr last = timeline.get_last_stream(); !last || last->id != stream->id) {
      const SegmentNumber join_segment =
          has_players_ && !is_replaced_by_clip_ ? count - std::min(count, kJoinSegmentCount) : 0;
      if (is_replaced_by_clip_) timeline.forget_periods();
      // A camera that has fallen behind its schedule would leave the players waiting.
      if (offset && *offset + count + (last ? kJoinSegmentCount : 0) < timeline.get_end_sequence())
        offset.reset();
      timeline.start_period(stream, join_segment, offset);
    }
    timeline.extend_period(stream, count, owner_.directory_.get_playback_start(*stream));
  }

  LivePlaylists& owner_;
  Request request_;
  Callback<std::string> on_done_;
  TimePoint readiness_deadline_;
  /// Null until the update is planned.
  std::shared_ptr<Entry> entry_;
  /// The timeline's last version when the request arrived.
  StreamPtr previous_;
  bool has_players_ = false;
  bool can_store_ = false;
  bool should_end_ = false;
  bool has_ended_elsewhere_ = false;
  bool is_replaced_by_clip_ = false;
  std::vector<VersionSpan> spans_;
  std::size_t unmeasured_count_ = 0;
  std::size_t query_count_ = 0;
  OperationHandle query_;
  Timer timer_;
};

LivePlaylists::LivePlaylists(Scheduler& scheduler, const Directory& directory,
                             LiveEdgeTracker& live_edges, InventoryService& inventory_service)
    : scheduler_(scheduler),
      directory_(directory),
      live_edges_(live_edges),
      inventory_service_(inventory_service) {}

bool LivePlaylists::is_live_request(const Request& request) const {
  return request.stream->is_running_feed() || find_entry(request) ||
         (request.first_version && (request.stream->kind == StreamKind::live ||
                                    request.first_version < request.stream->version));
}

std::uint32_t LivePlaylists::find_open_generation(const Stream& stream) const {
  for (std::uint32_t generation = inventory_service_.get_ended_playlists(stream.id).playlist_count;;
       ++generation) {
    const auto found = entries_.find({stream.versioned_name, stream.version, generation});
    if (found == entries_.end() || !found->second->timeline.has_ended()) return generation;
  }
}

OperationHandle LivePlaylists::build_playlist(Request request, Callback<std::string> on_done) {
  return std::make_unique<Update>(*this, std::move(request), std::move(on_done));
}

std::shared_ptr<LivePlaylists::Entry> LivePlaylists::find_entry(const Request& request) const {
  const auto found = entries_.find({request.name, request.first_version, request.generation});
  if (found == entries_.end()) return nullptr;
  const Entry& entry = *found->second;
  if (request.first_version) return found->second;
  // Without a first version, one URL serves each version of the name in turn.
  const Stream& stream = *request.stream;
  const Stream& last = *entry.timeline.get_last_stream();
  const bool is_idle = entry.updated_at < scheduler_.now() - kIdleTimelineTimeout;
  const bool is_obsolete = entry.timeline.has_ended()
                               ? (is_idle && stream.kind == StreamKind::live) ||
                                     stream.is_running_feed() || stream.id != last.id ||
                                     is_revision_of(stream, last)
                               : is_idle && (!stream.is_running_feed() || stream.id != last.id);
  return is_obsolete ? nullptr : found->second;
}

bool LivePlaylists::try_insert_entry(const Request& request, std::shared_ptr<Entry> entry) {
  const TimelineKey key{request.name, request.first_version, request.generation};
  if (!entries_.contains(key) && entries_.size() >= kMaxFeedCount) {
    const auto victim = std::ranges::min_element(entries_, {}, [](const auto& item) {
      return std::pair(!item.second->timeline.has_ended(), item.second->updated_at);
    });
    if (!victim->second->timeline.has_ended() &&
        victim->second->updated_at > scheduler_.now() - kIdleTimelineTimeout)
      return false;
    entries_.erase(victim);
  }
  entries_[key] = std::move(entry);
  return true;
}

}  // namespace ridgecast::gateway
