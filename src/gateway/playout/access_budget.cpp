#include "gateway/playout/access_budget.hpp"

#include <cmath>

namespace ridgecast::gateway {
namespace {

constexpr double kAveragingSeconds = 4;
/// The share of channel time that all traffic together may take.
constexpr double kTargetBusyRatio = 0.55;
/// Browsers get this share even on a full channel; the nodes' ceilings then make room for it.
constexpr double kMinBrowserShare = 0.3;
/// A layer is added only if it fits in this part of the budget.
constexpr double kClimbMargin = 0.8;
constexpr Duration kClimbInterval = 15s;
/// Even a player with no time to spare may wait this long for its response to cross the radio.
constexpr Duration kMinBacklogTime = 400ms;
/// What headers, acknowledgements and the small aggregates of retries leave of the radio's rate.
constexpr double kTransportEfficiency = 0.7;

double estimate_byte_capacity(Face& face) {
  return kTransportEfficiency * static_cast<double>(face.get_properties().mtu) /
         face.get_channel().unicast.frame_seconds;
}

}  // namespace

AccessBudget::AccessBudget(const Scheduler& scheduler, Face* access_face)
    : scheduler_(scheduler), access_face_(access_face), averaged_at_(scheduler.now()) {}

void AccessBudget::record_request(const Stream& stream, unsigned max_layer_count) {
  advance_averages();
  request_rate_ += 1 / kAveragingSeconds;
  double byte_count = 0;
  for (unsigned layer = 0; layer < kMaxLayerCount; ++layer) {
    if (layer < max_layer_count && layer < stream.layer_kbps.size()) {
      byte_count += stream.layer_kbps[layer] * (1000.0 / 8) * to_seconds(kSegmentDuration);
    }
    demand_byte_rates_[layer] += byte_count / kAveragingSeconds;
  }
}

unsigned AccessBudget::admit_response(const Manifest& manifest, unsigned max_layer_count,
                                      Duration spare_time) {
  if (access_face_ == nullptr) return max_layer_count;
  advance_averages();
  const double max_backlog_bytes =
      compute_byte_budget() *
      to_seconds(std::clamp(spare_time + kMinBacklogTime, kMinBacklogTime, kSegmentDuration));
  unsigned layer_count = 0;
  for (; layer_count < max_layer_count; ++layer_count) {
    const double byte_count = manifest.layers[layer_count].payload_size;
    if (layer_count > 0 && backlog_bytes_ + byte_count > max_backlog_bytes) break;
    backlog_bytes_ += byte_count;
    sent_byte_rate_ += byte_count / kAveragingSeconds;
  }
  return layer_count;
}

double AccessBudget::compute_byte_budget() const {
  const double capacity = estimate_byte_capacity(*access_face_);
  const double other_busy_ratio = std::max(0.0, busy_ratio_ - sent_byte_rate_ / capacity);
  return capacity * std::max(kMinBrowserShare, kTargetBusyRatio - other_busy_ratio);
}

unsigned AccessBudget::get_layer_limit() {
  if (access_face_ == nullptr) return kMaxLayerCount;
  advance_averages();
  const double budget = compute_byte_budget();
  if (const unsigned fitting_count = count_fitting_layers(budget); fitting_count < layer_limit_) {
    layer_limit_ = fitting_count;
    limit_changed_at_ = scheduler_.now();
  } else if (count_fitting_layers(budget * kClimbMargin) > layer_limit_ &&
             scheduler_.now() >= limit_changed_at_ + kClimbInterval) {
    ++layer_limit_;
    limit_changed_at_ = scheduler_.now();
  }
  return layer_limit_;
}

double AccessBudget::estimate_viewer_count() {
  advance_averages();
  return request_rate_ * to_seconds(kSegmentDuration);
}

void AccessBudget::advance_averages() {
  const double elapsed_seconds = to_seconds(scheduler_.now() - averaged_at_);
  const double decay = std::exp(-elapsed_seconds / kAveragingSeconds);
  averaged_at_ = scheduler_.now();
  request_rate_ *= decay;
  sent_byte_rate_ *= decay;
  for (double& byte_rate : demand_byte_rates_) byte_rate *= decay;
  if (access_face_ != nullptr) {
    busy_ratio_ = std::lerp(access_face_->get_channel().recent_busy_ratio, busy_ratio_, decay);
    // Base layers may exceed the budget, and leave no debt beyond one segment duration.
    const double budget = compute_byte_budget();
    backlog_bytes_ = std::clamp(backlog_bytes_ - elapsed_seconds * budget, 0.0,
                                budget * to_seconds(kSegmentDuration));
  }
}

unsigned AccessBudget::count_fitting_layers(double byte_rate) const {
  const auto is_fitting = [&](double demand) { return demand <= byte_rate; };
  return std::max<unsigned>(1, std::ranges::count_if(demand_byte_rates_, is_fitting));
}

Face* find_access_face(LinkLayer& link) {
  for (std::size_t index = 0; index < link.get_face_count(); ++index) {
    const LinkProperties& properties = link.get_properties(index);
    if (properties.is_access && !properties.is_point_to_point) return &link.get_face(index);
  }
  return nullptr;
}

}  // namespace ridgecast::gateway
