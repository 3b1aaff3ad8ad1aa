#include "gateway/live_playlists.hpp"

#include "consumer/stream_follower.hpp"
#include "link/site_limits.hpp"

namespace ridgecast::gateway {
namespace {

/// A timeline that has had no request for this long has no players.
constexpr Duration kIdleTimelineTimeout = 30s;
/// Players join a new version this many segments before its end, however long it has run.
constexpr SegmentNumber kJoinSegmentCount = 3;

/// The part of a timeline that one version fills.
struct VersionSpan {
  /// Null if the version is no longer served.
  StreamPtr stream;
  std::optional<SegmentNumber> segment_count;
  /// The segments that were due before the next version began.
  SegmentNumber scheduled_count = kAnySegment;
  /// The version may have gone on after the next one began.
  bool can_overlap = false;
};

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

VersionSpan create_span(const Directory& directory, const ndn::Name& name,
                        const VersionHistory& version, Duration successor_age) {
  const RecordHistory* end = find_end_record(version);
  VersionSpan span{
      .stream = directory.find_stream(compute_stream_id(name, version.version)).value_or(nullptr),
      .scheduled_count = static_cast<SegmentNumber>(
          std::max(version.revisions.front().age - successor_age, 0us) / kSegmentDuration + 1),
      .can_overlap = version.origin_ends.empty() && (!end || end->age < successor_age)};
  if (span.stream) {
    span.segment_count = span.stream->segment_count;
  } else if (end) {
    span.segment_count = end->segment_count;
  }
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
        entry_(owner.find_entry(request_)),
        timer_(owner.scheduler_, [this] { measure_next_span(); }) {
    if (!entry_) entry_ = std::make_shared<Entry>();
    previous_ = entry_->timeline.get_last_stream();
    has_players_ = previous_ && entry_->updated_at > now() - kIdleTimelineTimeout;
    if (!entry_->timeline.has_ended()) plan_spans();
    unmeasured_count_ = spans_.size();
    timer_.start_after(0s);
  }

 private:
  TimePoint now() const { return owner_.scheduler_.now(); }

  void plan_spans() {
    const StreamPtr& stream = request_.stream;
    if (stream->is_running_feed()) {
      entry_->off_air_since.reset();
    } else {
      if (!entry_->off_air_since) entry_->off_air_since = now();
      should_end_ =
          request_.name != stream->name || now() >= *entry_->off_air_since + kTakeoverTime;
    }
    if (previous_ && previous_->id == stream->id) return add_last_span(stream);
    if (!has_players_) return plan_from_history();
    if (stream->is_running_feed() || (should_end_ && stream->kind == StreamKind::live)) {
      if (try_continue_timeline()) add_last_span(stream);
      return;
    }
    // A recording that a spare camera hands over takes the name only for a moment.
    if (const auto current = owner_.directory_.find_stream(previous_->id)) add_last_span(*current);
  }

  void add_last_span(const StreamPtr& stream) { spans_.push_back({stream, stream->segment_count}); }

  /// Completes the version that the players have been following, as a rebuilt timeline would.
  /// Returns false if that timeline ends with it.
  bool try_continue_timeline() {
    const auto versions = list_versions(owner_.directory_, previous_->name);
    const auto previous = std::ranges::find(versions, previous_->version, &VersionHistory::version);
    const auto next =
        std::ranges::find(versions, request_.stream->version, &VersionHistory::version);
    if (previous >= next || next == versions.end()) return true;
    VersionSpan& span = spans_.emplace_back(
        create_span(owner_.directory_, previous_->name, *previous, next->revisions.front().age));
    // The records' ages decide, since the players' requests sample the time off the air too rarely.
    if (!request_.first_version || !span.stream ||
        !is_last_in_timeline(*previous, std::next(previous)->revisions.front().age))
      return true;
    span.can_overlap = false;
    should_end_ = true;
    return false;
  }

  void plan_from_history() {
    const Stream& stream = *request_.stream;
    auto versions = list_versions(owner_.directory_, stream.name);
    // Any other first version would let clients create timelines without limit.
    can_store_ = !request_.first_version ||
                 std::ranges::find(versions, request_.first_version, &VersionHistory::version) !=
                     versions.end();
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
          if (!edge && &span == &spans_.back())
            return std::exchange(on_done_, {})(tl::unexpected(edge.error()));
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
      for (const VersionSpan& span : spans_) append_span(timeline, span);
      if (should_end_) timeline.end_timeline();
      entry_->updated_at = now();
    }
    // This URL is also the recording's, so a new player must get every segment.
    if (timeline.has_ended() && !request_.first_version)
      request_.options.window_size = kMaxPlaylistSegmentCount;
    std::exchange(on_done_, {})(timeline.build_playlist(request_.name, request_.options));
  }

  void append_span(Timeline& timeline, const VersionSpan& span) const {
    const bool is_continued =
        previous_ && &span == &spans_.front() && (!span.stream || span.stream->id == previous_->id);
    SegmentNumber count = span.segment_count.value_or(span.scheduled_count);
    if (span.can_overlap) count = std::min(count, span.scheduled_count);
    if (!span.stream || !span.segment_count) {
      if (!is_continued) timeline.skip_segments(count);
      return;
    }
    timeline.append_segments(span.stream,
                             has_players_ ? count - std::min(count, kJoinSegmentCount) : 0, count,
                             owner_.directory_.get_playback_start(*span.stream));
  }

  LivePlaylists& owner_;
  Request request_;
  Callback<std::string> on_done_;
  std::shared_ptr<Entry> entry_;
  /// The timeline's last version when the request arrived.
  StreamPtr previous_;
  bool has_players_ = false;
  bool can_store_ = false;
  bool should_end_ = false;
  std::vector<VersionSpan> spans_;
  std::size_t unmeasured_count_ = 0;
  std::size_t query_count_ = 0;
  OperationHandle query_;
  Timer timer_;
};

LivePlaylists::LivePlaylists(Scheduler& scheduler, const Directory& directory,
                             LiveEdgeTracker& live_edges)
    : scheduler_(scheduler), directory_(directory), live_edges_(live_edges) {}

bool LivePlaylists::is_live_request(const Request& request) const {
  return request.stream->is_running_feed() || find_entry(request) ||
         (request.first_version && (request.stream->kind == StreamKind::live ||
                                    request.first_version < request.stream->version));
}

OperationHandle LivePlaylists::build_playlist(Request request, Callback<std::string> on_done) {
  return std::make_unique<Update>(*this, std::move(request), std::move(on_done));
}

std::shared_ptr<LivePlaylists::Entry> LivePlaylists::find_entry(const Request& request) const {
  const auto found = entries_.find({request.name, request.first_version});
  if (found == entries_.end()) return nullptr;
  const Entry& entry = *found->second;
  if (request.first_version) return found->second;
  // Without a first version, one URL serves each version of the name in turn.
  const Stream& stream = *request.stream;
  const Stream& last = *entry.timeline.get_last_stream();
  const bool is_idle = entry.updated_at < scheduler_.now() - kIdleTimelineTimeout;
  const bool is_obsolete =
      entry.timeline.has_ended()
          ? is_idle || stream.is_running_feed() || stream.id != last.id ||
                is_revision_of(stream, last)
          : stream.kind != StreamKind::live ||
                (is_idle && (!stream.is_running_feed() || stream.id != last.id));
  return is_obsolete ? nullptr : found->second;
}

bool LivePlaylists::try_insert_entry(const Request& request, std::shared_ptr<Entry> entry) {
  const TimelineKey key{request.name, request.first_version};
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
