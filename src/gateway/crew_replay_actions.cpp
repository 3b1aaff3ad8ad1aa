#include <fmt/format.h>

#include <array>

#include "content/encoding_margin.hpp"
#include "content/naming.hpp"
#include "control/base64.hpp"
#include "directory/records.hpp"
#include "directory/replay_offer.hpp"
#include "gateway/crew_call.hpp"
#include "gateway/playout/tuning.hpp"
#include "producer/stream_writer.hpp"
#include "producer/version.hpp"

namespace ridgecast::gateway {
namespace {

constexpr Duration kCutPollInterval = 100ms;
/// A range may end this far beyond the newest segment, and its cut waits this long for the camera.
constexpr Duration kMaxCutLead = 10s;
constexpr std::size_t kMaxConcurrentCheckCount = 8;

void resolve_argument(CrewCall& call, const char* key,
                      std::function<void(const StreamPtr&)> on_stream) {
  call.hold_operation(
      call.node.get_directory().resolve_name(call.request.at(key), kTuning.query_timeout,
                                             call.continue_with<StreamPtr>(std::move(on_stream))));
}

/// Replies with the stream time up to which a cut must reach to include the present.
void find_present(CrewCall& call) {
  resolve_argument(call, "source", [&call](const StreamPtr& source) {
    const auto send_position = [&call, source](Duration position) {
      const SegmentNumber first = call.node.get_directory().get_playback_start(*source);
      call.send_result({{"source", source->versioned_name},
                        {"min_position", kSegmentDuration * first},
                        {"position", position},
                        {"end", position + (source->is_running_feed() ? kEncodingMargin : 0s)}});
    };
    if (!source->is_running_feed()) return send_position(source->duration);
    call.hold_operation(call.playout.find_live_edge(
        source,
        call.continue_with<SegmentNumber>([&call, source, send_position](SegmentNumber edge) {
          send_position(call.playout.estimate_live_position(source, edge));
        })));
  });
}

/// Publishes one cut. Its steps run in the order of their declarations.
class CutOperation final : public Operation {
 public:
  explicit CutOperation(CrewCall& call)
      : call_(call),
        name_(call.request.at("name")),
        deadline_(call.node.get_environment().now() + kMaxCutLead) {}

  void select_range(const StreamPtr& source) {
    source_ = source;
    if (source->kind == StreamKind::prefix || source->cut)
      throw_invalid_input("{} is neither a feed nor a clip", source->name.to_uri());
    const auto head = call_.node.get_directory().find_head(name_);
    const auto replaced =
        call_.node.get_directory().find_stream(compute_stream_id(name_, head ? head->version : 0));
    if (replaced && !(*replaced)->cut)
      throw_invalid_input("the replay would replace {}; choose another name", name_.to_uri());
    const Duration start = call_.request.at("start");
    const Duration end = call_.request.at("end");
    if (start >= end) {
      throw_invalid_input("the range is empty: it starts at {:.1f} s and ends at {:.1f} s",
                          to_seconds(start), to_seconds(end));
    }
    first_segment_ = std::min<std::int64_t>(start / kSegmentDuration, kAnySegment);
    end_segment_ =
        std::min<std::int64_t>((end + kSegmentDuration - 1us) / kSegmentDuration, kAnySegment);
    create_draft();  // It fails at once for a name or a title that cannot be published.
    wait_for_last_segment();
  }

 private:
  void wait_for_last_segment() {
    source_ = get_or_throw(call_.node.get_directory().find_stream(source_->id));
    if (source_->segment_count) {
      end_segment_ = std::min(end_segment_, *source_->segment_count);
      if (first_segment_ >= end_segment_) throw_beyond_end(*source_->segment_count);
      return check_segments();
    }
    operation_ = call_.node.get_consumer().find_live_edge(
        source_, kTuning.query_timeout,
        call_.continue_with<SegmentNumber>([this](SegmentNumber edge) {
          if (edge + 1 >= end_segment_) return check_segments();
          if (kSegmentDuration * (end_segment_ - edge - 1) > kMaxCutLead ||
              call_.node.get_environment().now() >= deadline_)
            throw_beyond_end(edge + 1);
          call_.run_step_after(kCutPollInterval, [this] { wait_for_last_segment(); });
        }));
  }

  /// A feed's estimated length, or a gap in its custody, can include segments that no node has.
  void check_segments() {
    next_segment_ = first_segment_;
    for (OperationHandle& check : checks_) check_next_segment(check);
  }

  void check_next_segment(OperationHandle& check) {
    if (next_segment_ == end_segment_) return;
    const SegmentNumber segment = next_segment_++;
    // The base layers of a long cut would take longer to fetch than a request may last.
    const bool needs_base_layer = segment == first_segment_ || next_segment_ == end_segment_;
    check = call_.node.get_consumer().fetch_segment(
        {.stream = source_, .segment = segment, .layer_count = needs_base_layer ? 1U : 0U},
        [this, segment, &check](const Result<Segment>& result) {
          call_.run_step([&] {
            if (!result) {
              throw Failure(result.error().code,
                            fmt::format("the video at {} s of {} cannot be fetched: {}",
                                        kSegmentDuration * segment / 1s, source_->name.to_uri(),
                                        result.error().message));
            }
            if (++checked_count_ < end_segment_ - first_segment_) return check_next_segment(check);
            call_.request_signature(create_draft()->packet,
                                    [this](const Buffer& record) { publish_cut(record); });
          });
        });
  }

  void publish_cut(const Buffer& record) {
    if (call_.node.get_producer() == nullptr)
      throw Failure(ErrorCode::not_ready, "this pole is still checking its store");
    const StreamPtr cut = get_or_throw(verify_stream(record, call_.node.get_trust_store()));
    publication_ = get_or_throw(call_.node.get_producer()->publish_signed_cut(cut));
    wait_for_record(cut);
  }

  void wait_for_record(const StreamPtr& cut) {
    if (const auto error = publication_->get_status().error) throw Failure(*error);
    if (call_.node.get_directory().is_stream_known(cut->id)) return call_.send_result(cut);
    call_.run_step_after(kCutPollInterval / 10, [this, cut] { wait_for_record(cut); });
  }

  StreamPtr create_draft() const {
    Node& node = call_.node;
    const SiteTime time = call_.choose_record_time();
    const Duration end =
        source_->is_running_feed() || source_->duration == 0s
            ? kSegmentDuration * end_segment_
            : std::min<Duration>(kSegmentDuration * end_segment_, source_->duration);
    return get_or_throw(sign_stream(
        {.name = name_,
         .version = get_or_throw(producer::choose_version(
             node.get_directory().get_highest_version(name_),
             producer::is_isolated(node.get_router()), time, node.get_environment().random)),
         .title = call_.request.at("title"),
         .origin = node.get_config().identity->get_id(),
         .layer_kbps = source_->layer_kbps,
         .segment_count = end_segment_ - first_segment_,
         .duration = end - kSegmentDuration * first_segment_,
         .published_at = time,
         .media_parameters = source_->media_parameters,
         .cut = StreamDescription::Cut{source_->id, first_segment_}},
        call_.get_draft_identity()));
  }

  [[noreturn]] void throw_beyond_end(SegmentNumber segment_count) const {
    throw_invalid_input("the range reaches beyond {}, which has {} s of video",
                        source_->name.to_uri(), kSegmentDuration * segment_count / 1s);
  }

  CrewCall& call_;
  ndn::Name name_;
  TimePoint deadline_;
  StreamPtr source_;
  SegmentNumber first_segment_ = 0;
  SegmentNumber end_segment_ = 0;
  SegmentNumber next_segment_ = 0;
  SegmentNumber checked_count_ = 0;
  OperationHandle operation_;
  std::array<OperationHandle, kMaxConcurrentCheckCount> checks_;
  std::unique_ptr<Publication> publication_;
};

void cut_replay(CrewCall& call) {
  auto operation = std::make_unique<CutOperation>(call);
  resolve_argument(call, "source", std::bind_front(&CutOperation::select_range, operation.get()));
  call.hold_operation(std::move(operation));
}

void withdraw_replay(CrewCall& call) {
  resolve_argument(call, "name", [&call](const StreamPtr& replay) {
    if (replay->kind != StreamKind::clip)
      throw_invalid_input("{} is not a replay", replay->name.to_uri());
    std::vector<std::uint64_t> versions;
    for (const NameHistory& history : call.node.get_directory().list_history({replay->name})) {
      if (history.name != replay->name) continue;
      for (const VersionHistory& version : history.versions) versions.push_back(version.version);
    }
    call.publish_drafts(get_or_throw(sign_withdrawals(
                            replay->name, versions, /*covers_continuations=*/true,
                            call.get_draft_identity(), call.node.get_environment().random)),
                        nullptr);
  });
}

void offer_replay(CrewCall& call) {
  resolve_argument(call, "name", [&call](const StreamPtr& replay) {
    resolve_argument(call, "feed", [&call, replay](const StreamPtr& feed) {
      if (replay->kind != StreamKind::clip)
        throw_invalid_input("{} is not a replay", replay->name.to_uri());
      if (feed->kind != StreamKind::live || !feed->is_running_feed())
        throw_invalid_input("{} is not live, so it has no viewers to prompt", feed->name.to_uri());
      const Bytes content = encode_offer(
          {replay->versioned_name, decode_base64(call.request.value("picture", std::string()))});
      get_or_throw(decode_offer(content));
      call.publish_document(ShowKind::offer, feed->name, content, nullptr);
    });
  });
}

}  // namespace

std::vector<CrewAction> list_replay_actions() {
  return {{"find_present", {CrewScope::replays}, find_present},
          {"cut", {CrewScope::replays}, cut_replay},
          {"withdraw", {CrewScope::replays}, withdraw_replay},
          {"offer", {CrewScope::replays}, offer_replay}};
}

}  // namespace ridgecast::gateway
