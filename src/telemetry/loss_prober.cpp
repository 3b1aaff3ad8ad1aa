#include "telemetry/loss_prober.hpp"

#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr unsigned kProbeCount = 8;
/// Several times the length of a fade, so that the samples are independent.
constexpr Duration kProbeInterval = 120ms;
constexpr std::size_t kMaxProbedNeighborCount = 5;

}  // namespace

void LossProber::request_probes() {
  const std::vector<NeighborInfo> neighbors = router_.list_neighbors();
  if (neighbors.size() > kMaxProbedNeighborCount) return;
  for (const NeighborInfo& neighbor : neighbors) {
    router_.send_datagram(neighbor.id, DatagramPort::telemetry, kLossProbeRequest);
  }
}

void LossProber::start_probes() {
  remaining_count_ = kProbeCount;
  if (!timer_.is_running()) timer_.start_after(kProbeInterval);
}

void LossProber::send_probe() {
  router_.broadcast_loss_probe();
  if (--remaining_count_ > 0) timer_.start_after(kProbeInterval);
}

}  // namespace ridgecast::telemetry
