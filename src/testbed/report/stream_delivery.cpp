#include "testbed/report/stream_delivery.hpp"

#include <set>

namespace ridgecast::testbed {
namespace {

constexpr Duration kDeliveryTime = 15s;
constexpr double kMinDeliveredRatio = 0.99;

/// The publication time of each segment of one version that has been delivered.
using DeliveredTimes = std::map<std::uint32_t, Duration>;
using DeliveredVersions = std::map<std::uint64_t, DeliveredTimes>;

std::map<std::string_view, DeliveredVersions> collect_deliveries(const RunIndex& run) {
  std::map<SegmentReference, Duration> first_arrivals;
  run.history.visit_events<CustodyAcknowledged>([&](const Event& event, const auto& acknowledged) {
    if (acknowledged.layer == 0) first_arrivals.try_emplace(acknowledged, event.time);
  });
  run.history.visit_events<SegmentReceived>([&](const Event& event, const auto& received) {
    Duration& time = first_arrivals.try_emplace(received, event.time).first->second;
    time = std::min(time, event.time);
  });
  std::map<std::string_view, DeliveredVersions> deliveries;
  for (const auto& [reference, time] : first_arrivals) {
    const PublishedSegment* segment = run.log.find_segment(reference);
    if (segment == nullptr) continue;
    const PublishedStream& stream = *run.log.find_stream(reference.stream);
    if (stream.is_live && time > segment->published_at + kDeliveryTime) continue;
    deliveries[stream.name][reference.stream][reference.segment] = segment->published_at;
  }
  return deliveries;
}

/// Counts segment periods, so that a second camera of the same name can fill those of the first.
double measure_feed(Interval period, const DeliveredVersions& versions) {
  const auto get_index = [&](Duration time) { return (time - period.start) / kSegmentLength; };
  std::set<Duration::rep> indices;
  for (const auto& [stream, times] : versions) {
    for (const auto& [segment, time] : times) indices.insert(get_index(time));
  }
  const Duration::rep period_count = get_index(period.end) + 1;
  return static_cast<double>(std::distance(indices.begin(), indices.lower_bound(period_count))) /
         period_count;
}

double measure_clip(const PlannedPublication& clip, const DeliveredVersions& versions) {
  double delivered_count = 0;
  for (const auto& [stream, times] : versions) {
    if (times.begin()->second >= clip.publish_at)
      delivered_count = std::max<double>(delivered_count, times.size());
  }
  return delivered_count / std::ceil(to_seconds(clip.length) / to_seconds(kSegmentLength));
}

}  // namespace

std::vector<IncompleteStream> list_incomplete_streams(const RunIndex& run) {
  const Duration end = run.settings.duration - kDeliveryTime;
  // A feed is judged from its earliest camera, and a clip by its latest version.
  std::map<std::string_view, const PlannedPublication*> judged;
  for (const PlannedPublication& publication : run.plan.publications) {
    const Duration time = publication.get_scheduled_time();
    if (time > end) continue;
    const PlannedPublication*& entry = judged[publication.name];
    if (entry == nullptr || (time < entry->get_scheduled_time()) == publication.is_live)
      entry = &publication;
  }
  std::map<std::string_view, DeliveredVersions> deliveries = collect_deliveries(run);
  std::vector<IncompleteStream> streams;
  for (const auto& [name, publication] : judged) {
    const double ratio =
        publication->is_live
            ? measure_feed({publication->get_scheduled_time(), end}, deliveries[name])
            : measure_clip(*publication, deliveries[name]);
    if (ratio < kMinDeliveredRatio) streams.push_back({std::string(name), ratio});
  }
  return streams;
}

}  // namespace ridgecast::testbed
