#include "testbed/workload/probes.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kUsagePeriod = 5s;
constexpr Duration kLastSampleLead = 50ms;
constexpr Duration kClipPollPeriod = 100ms;

}  // namespace

UsageProbe::UsageProbe(Node& node, NodeRecorder& recorder, std::vector<Duration> stop_times)
    : node_(node),
      recorder_(recorder),
      stop_times_(std::move(stop_times)),
      timer_(recorder.get_scheduler(), [this] { record_sample(); }) {
  record_sample();
}

void UsageProbe::record_sample() {
  const TransportUsage usage = node_.get_transport().get_usage();
  if (usage.pending_peak_count != previous_.pending_peak_count ||
      usage.pending_peak_bytes != previous_.pending_peak_bytes ||
      usage.requested_bytes != previous_.requested_bytes) {
    const std::uint64_t phone_hit_bytes = usage.phone_hit_bytes - previous_.phone_hit_bytes;
    recorder_.record_event(UsageSample{
        usage.pending_peak_count, usage.pending_peak_bytes,
        usage.requested_bytes - previous_.requested_bytes, usage.hit_bytes - previous_.hit_bytes,
        phone_hit_bytes > 0 ? std::optional(phone_hit_bytes) : std::nullopt});
    previous_ = usage;
  }
  const Duration now = recorder_.get_run_time();
  timer_.start_after(kUsagePeriod);
  for (const Duration stop_time : stop_times_) {
    const Duration sample_time = stop_time - kLastSampleLead;
    if (sample_time > now) timer_.start_no_later_than(recorder_.to_time_point(sample_time));
  }
}

ClipProbe::ClipProbe(Node& node, NodeRecorder& recorder)
    : node_(node),
      recorder_(recorder),
      timer_(recorder.get_scheduler(), [this] { poll_streams(); }) {
  node.get_directory().add_stream_listener([this](const StreamPtr& stream) {
    if (stream->kind != StreamKind::clip) return;
    unresolved_streams_.push_back(stream);
    timer_.start_after(0s);
  });
}

void ClipProbe::poll_streams() {
  std::erase_if(unresolved_streams_, [&](const StreamPtr& stream) {
    const Result<StreamPtr> latest = node_.get_directory().find_longest_prefix(stream->name);
    if (!latest || (*latest)->version < stream->version) return false;
    recorder_.record_event(StreamAvailable{static_cast<std::uint64_t>(stream->id)});
    return true;
  });
  if (!unresolved_streams_.empty()) timer_.start_after(kClipPollPeriod);
}

void AuditProbe::start_fetch(const AuditFetchStarted& fetch) {
  const auto on_resolved = [this, fetch](const Result<StreamPtr>& stream) {
    if (!stream) return end_fetch(fetch, tl::unexpected(stream.error()));
    FetchRequest request{*stream, fetch.segment, fetch.layer_count, Purpose::transfer};
    operations_[fetch] = node_.get_consumer().fetch_segment(
        std::move(request),
        [this, fetch](const Result<Segment>& segment) { end_fetch(fetch, segment); });
  };
  operations_[fetch] = node_.get_directory().resolve_stream(StreamId{fetch.stream},
                                                            kMaxRequestLifetime, on_resolved);
}

void AuditProbe::end_fetch(SegmentReference reference, const Result<Segment>& segment) {
  AuditFetchEnded ended{reference};
  if (segment) {
    ended.digests = digest_cache_.compute_digests(*segment);
  } else {
    ended.error = to_string(segment.error().code);
  }
  recorder_.record_event(std::move(ended));
  operations_.erase(reference);
}

}  // namespace ridgecast::testbed
