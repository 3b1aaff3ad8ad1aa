#include <set>
#include <utility>

#include "testbed/check/session.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kUncountedTail = 10s;
constexpr double kMinLiveRate = 0.95;
constexpr double kMaxLiveRate = 1.05;
/// A rate below this is no measurement, and its play time could overflow.
constexpr double kMinValidRate = 0.001;

/// Accumulates the events of one session.
class SessionBuilder {
 public:
  SessionBuilder(const RunIndex& run, Violations& violations, Session session)
      : run_(run), violations_(violations), session_(std::move(session)) {}

  void add_event(const Event& event) {
    if (const auto* received = std::get_if<SegmentReceived>(&event.data)) {
      add_arrival(event, *received);
    } else if (const auto* part = std::get_if<PartReceived>(&event.data)) {
      add_part_arrival(event, *part);
    } else if (const auto* played = std::get_if<SegmentPlayed>(&event.data)) {
      add_playback(event, *played);
    } else if (const auto* failed = std::get_if<SessionFailed>(&event.data)) {
      session_.last_error = failed->error;
      session_.was_refused |= failed->error == to_string(ErrorCode::congestion);
    } else if (std::holds_alternative<AssociationRefused>(event.data)) {
      record_association_refusal(event.time);
    } else if (const auto* ended = std::get_if<SessionEnded>(&event.data)) {
      end_no_later_than(ended->scheduled_at);
    }
  }

  void record_association_refusal(Duration time) {
    session_.association_refused_at = std::min(session_.association_refused_at, time);
  }

  void end_no_later_than(Duration time) {
    session_.period.end = std::min(session_.period.end, time);
  }

  Session finish_session() {
    const Interval period = session_.period;
    std::erase_if(session_.playbacks,
                  [&](const Playback& playback) { return playback.period.start >= period.end; });
    for (Playback& playback : session_.playbacks) {
      playback.period.end = std::min(playback.period.end, period.end);
    }
    session_.is_counted = period.start <= run_.settings.duration - kUncountedTail &&
                          run_.site.is_running(session_.node, {period.start, period.end - 1us});
    return std::move(session_);
  }

 private:
  struct Arrival {
    Duration time{};
    std::size_t layer_count = 0;
    unsigned verified_layer_count = 0;
    bool is_thinned = false;
    /// Of the segment, if `verified_layer_count` is not 0. An incomplete one has its nominal
    /// values.
    Duration published_at{};
    Duration segment_length{};

    bool is_playable(const SegmentPlayed& played) const {
      return time <= played.started_at && layer_count >= played.layer_count;
    }
  };
  /// What one SegmentPlayed event covers, whether it counts as playing or as frozen.
  struct Span {
    SegmentReference segment;
    Interval media;  ///< From the start of the segment.
    Interval period;
    Duration segment_length{};
  };

  void add_arrival(const Event& event, const SegmentReceived& received) {
    const PublishedSegment* published = run_.log.find_segment(received);
    const bool is_thinned = published != nullptr && !received.digests.empty() &&
                            published->thinned_digest == received.digests[0];
    if (is_thinned && received.digests.size() > 1) {
      violations_.add_violation(Promise::layer_order, event,
                                "got layers above the thinned base of {}",
                                describe_segment(run_, received));
    }
    const unsigned verified_count =
        is_thinned ? 1 : verify_arrival(run_, event, received, received.digests, violations_);
    Arrival arrival{event.time, received.digests.size()};
    if (verified_count > 0 && check_name(event, received)) {
      arrival = {event.time, received.digests.size(), verified_count,
                 is_thinned, published->published_at, published->length};
    }
    arrivals_.emplace(received, arrival);
  }

  void add_part_arrival(const Event& event, const PartReceived& received) {
    const PartPublished* published = run_.log.find_part(received);
    const LayerDigests& digests = received.digests;
    const LayerDigests expected = published != nullptr ? published->digests : LayerDigests();
    const auto mismatch = std::ranges::mismatch(digests, expected).in1;
    const auto verified_count = static_cast<unsigned>(mismatch - digests.begin());
    if (mismatch != digests.end()) {
      violations_.add_violation(*mismatch == 0 ? Promise::layer_order : Promise::integrity, event,
                                "got {} layer {} in part {} of {}",
                                *mismatch == 0 ? "no" : "a wrong", verified_count, received.index,
                                describe_segment(run_, received));
    }
    Arrival arrival{event.time, digests.size()};
    if (verified_count > 0 && check_name(event, received)) {
      arrival.verified_layer_count = verified_count;
      arrival.published_at =
          published->submitted_at + kSegmentLength - get_part_period(received).end;
      arrival.segment_length = kSegmentLength;
    }
    part_arrivals_.emplace(received, arrival);
  }

  bool check_name(const Event& event, SegmentReference reference) {
    const PublishedStream* stream = run_.log.find_stream(reference.stream);
    if (stream != nullptr && stream->name == session_.name) return true;
    violations_.add_violation(Promise::integrity, event, "asked for {} and got {}", session_.name,
                              describe_segment(run_, reference));
    return false;
  }

  static Interval get_part_period(const PartReference& part) {
    const Duration length = kSegmentLength / std::max(part.count, 1U);
    return {part.index * length, (part.index + 1) * length};
  }

  /// Returns the playable part that contains the time `offset` of the segment, or null.
  const std::pair<const PartReference, Arrival>* find_part_arrival(const SegmentPlayed& played,
                                                                   Duration offset) const {
    const SegmentReference segment = played;
    for (auto entry = part_arrivals_.lower_bound({segment});
         entry != part_arrivals_.end() && SegmentReference(entry->first) == segment; ++entry) {
      const Interval period = get_part_period(entry->first);
      if (period.start <= offset && offset < period.end && entry->second.is_playable(played))
        return &*entry;
    }
    return nullptr;
  }

  /// Returns the arrival from which `played` can be decoded: its segment, or all parts up to its
  /// end. Adds a violation if there is none.
  std::optional<Arrival> find_played_arrival(const Event& event, const SegmentPlayed& played) {
    const auto whole = arrivals_.find(played);
    if (whole != arrivals_.end() && whole->second.is_playable(played)) return whole->second;
    const Duration start_offset = played.start_offset.value_or(0s);
    std::optional<Arrival> weakest;
    for (Duration offset = 0s; !weakest || offset < played.end_offset.value_or(kSegmentLength);) {
      const auto* part = find_part_arrival(played, offset);
      if (part == nullptr) {
        if (offset < start_offset && find_part_arrival(played, start_offset) != nullptr) {
          violations_.add_violation(Promise::layer_order, event,
                                    "played layers of {} that an earlier part lacked",
                                    describe_segment(run_, played));
        } else {
          violations_.add_violation(Promise::integrity, event, "played {} before it arrived",
                                    describe_segment(run_, played));
        }
        return std::nullopt;
      }
      if (!weakest || part->second.verified_layer_count < weakest->verified_layer_count)
        weakest = part->second;
      offset = get_part_period(part->first).end;
    }
    return weakest;
  }

  void add_playback(const Event& event, const SegmentPlayed& played) {
    const std::optional<Arrival> arrival = find_played_arrival(event, played);
    if (!arrival) return;
    const unsigned layer_count = std::min(played.layer_count, arrival->verified_layer_count);
    if (layer_count == 0) return;
    const Interval media{played.start_offset.value_or(0s),
                         played.end_offset.value_or(arrival->segment_length)};
    const double rate = played.playback_rate.value_or(1);
    if (media.start < 0s || media.start >= media.end || media.end > arrival->segment_length ||
        rate < kMinValidRate) {
      return violations_.add_violation(
          Promise::integrity, event, "played {} s to {} s of {} at the rate {}",
          to_seconds(media.start), to_seconds(media.end), describe_segment(run_, played), rate);
    }
    const Duration play_time = compute_play_time(media.get_length(), rate);
    const Span span{
        played, media, {played.started_at, played.started_at + play_time}, arrival->segment_length};
    if (!check_order(event, span)) return;
    skipped_ += measure_skipped_video(span);
    previous_ = span;
    if (rate < (session_.is_live ? kMinLiveRate : 1) || play_time == 0s) return;

    const double counted_rate = std::min(rate, session_.is_live ? kMaxLiveRate : 1);
    skipped_ += std::chrono::round<Duration>(media.get_length() * (1 - counted_rate / rate));
    const Duration captured_at = arrival->published_at - kSegmentLength + media.start;
    std::vector<Playback>& playbacks = session_.playbacks;
    playbacks.push_back({played, span.period, layer_count,
                         session_.is_live ? played.started_at - captured_at : 0s,
                         std::exchange(skipped_, {}), counted_rate, arrival->is_thinned,
                         playbacks.empty() || playbacks.back().segment != span.segment});
  }

  bool check_order(const Event& event, const Span& span) {
    if (!previous_) return true;
    const auto get_rank = [&](SegmentReference reference, Duration offset) {
      return std::tuple(run_.log.find_stream(reference.stream)->version, reference.segment, offset);
    };
    if (!session_.is_live && span.segment.stream != previous_->segment.stream) {
      violations_.add_violation(Promise::integrity, event, "played two versions of {}",
                                session_.name);
      return false;
    }
    if (get_rank(span.segment, span.media.start) >=
            get_rank(previous_->segment, previous_->media.end) &&
        span.period.start >= previous_->period.end) {
      return true;
    }
    violations_.add_violation(Promise::layer_order, event, "played {} after or during segment {}",
                              describe_segment(run_, span.segment), previous_->segment.segment);
    return false;
  }

  /// Only a session's first segment may start part-way for free.
  Duration measure_skipped_video(const Span& span) const {
    if (!previous_) return session_.is_live ? 0s : span.segment.segment * kSegmentLength;
    if (span.segment == previous_->segment) return span.media.start - previous_->media.end;
    const std::uint32_t segment_count = span.segment.stream == previous_->segment.stream
                                            ? span.segment.segment - previous_->segment.segment - 1
                                            : 0;
    return previous_->segment_length - previous_->media.end + segment_count * kSegmentLength +
           span.media.start;
  }

  const RunIndex& run_;
  Violations& violations_;
  Session session_;
  std::map<SegmentReference, Arrival> arrivals_;
  std::map<PartReference, Arrival> part_arrivals_;
  std::optional<Span> previous_;
  /// Since the last playback that counted.
  Duration skipped_{};
};

}  // namespace

std::string describe_segment(const RunIndex& run, SegmentReference reference) {
  const PublishedStream* stream = run.log.find_stream(reference.stream);
  return fmt::format("segment {} of {}", reference.segment,
                     stream != nullptr ? stream->name : "an unpublished stream");
}

unsigned verify_arrival(const RunIndex& run, const Event& event, SegmentReference reference,
                        const LayerDigests& digests, Violations& violations) {
  const PublishedSegment* published = run.log.find_segment(reference);
  for (unsigned layer = 0; layer < digests.size(); ++layer) {
    if (digests[layer] == 0) {
      const bool is_below_rendition = layer + 1 < digests.size() && published != nullptr &&
                                      run.log.find_stream(reference.stream)->has_renditions;
      if (is_below_rendition) continue;
      violations.add_violation(Promise::layer_order, event, "got {} without layer {}",
                               describe_segment(run, reference), layer);
      return layer;
    }
    if (published == nullptr || layer >= published->layers.size() ||
        published->layers[layer].digest != digests[layer]) {
      violations.add_violation(Promise::integrity, event, "got wrong bytes in layer {} of {}",
                               layer, describe_segment(run, reference));
      return layer;
    }
  }
  return digests.size();
}

std::vector<Session> reconstruct_sessions(const RunIndex& run, Violations& violations) {
  std::set<std::string_view> live_names;
  for (const PlannedPublication& publication : run.plan.publications) {
    if (publication.is_live) live_names.insert(publication.name);
  }
  std::vector<SessionBuilder> builders;
  std::vector<std::optional<std::size_t>> current_builders(run.plan.nodes.size());
  std::vector<bool> is_refused(run.plan.nodes.size());
  for (const Event& event : run.history.events) {
    if (std::holds_alternative<AssociationRefused>(event.data)) is_refused[event.node] = true;
    if (std::holds_alternative<RefusalEnded>(event.data)) is_refused[event.node] = false;
    std::optional<std::size_t>& current = current_builders[event.node];
    if (const auto* started = std::get_if<SessionStarted>(&event.data)) {
      if (current) builders[*current].end_no_later_than(started->scheduled_at);
      const bool is_first = !std::exchange(current, builders.size());
      builders.emplace_back(run, violations,
                            Session{event.node,
                                    started->name,
                                    live_names.contains(started->name),
                                    {started->scheduled_at, run.settings.duration},
                                    is_first});
      if (is_refused[event.node]) builders.back().record_association_refusal(started->scheduled_at);
    } else if (current) {
      builders[*current].add_event(event);
    }
  }
  std::vector<Session> sessions(builders.size());
  std::ranges::transform(builders, sessions.begin(), &SessionBuilder::finish_session);
  return sessions;
}

}  // namespace ridgecast::testbed
