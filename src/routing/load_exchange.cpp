#include "base/knob.hpp"
#include "routing/load_exchange.hpp"

#include "link/magnitude.hpp"

namespace ridgecast::routing {

double compute_load_factor(const ChannelState& channel, double own_price) {
  const double price =
      (own_price + channel.neighbor_total.price) / static_cast<double>(1 + channel.neighbor_count);
  const QueueState& queue = channel.unicast;
  const double utilization =
      std::min((queue.allocated_rate + queue.other_rate) * queue.service_seconds, 1.0);
  const double channel_factor = kTuning.idle_load_factor *
                                std::pow(1 + price / kTuning.price_floor, kTuning.price_exponent) *
                                std::exp(kTuning.busy_gain * channel.busy_ratio) * std::pow(std::max(1.0, 0.25 / std::max(1 - channel.busy_ratio, 0.04)), KNOB(BG, 1));
  return std::pow(channel_factor, channel.compute_locality()) *
         (1 + kTuning.utilization_weight * utilization * utilization);
}

LoadExchange::LoadExchange(MessageLink& link, SecureLink& secure_link,
                           const RouterListeners& listeners)
    : link_(link), secure_link_(secure_link), listeners_(listeners) {
  secure_link.set_handler(RecordType::cell_report, [&listeners](Adjacency&, ByteReader& value) {
    listeners.cell_report_handler(value.get_remaining());
  });
  secure_link.set_handler(
      RecordType::airtime_report, [&listeners](Adjacency& sender, ByteReader& value) {
        listeners.airtime_report_handler(sender.neighbor, value.get_remaining());
      });
  secure_link.set_handler(RecordType::load_factor, [](Adjacency& sender, ByteReader& value) {
    const double factor = decode_magnitude(value.read_integer<std::uint8_t>());
    if (value.is_valid()) sender.estimator.set_reported_load_factor(factor);
  });
}

void LoadExchange::set_report(FaceId face, Bytes report, bool is_urgent) {
  // The nodes on a saturated channel hold back their enhancement layers anyway. Hellos and requests
  // carry a pause to the others.
  if (is_urgent &&
      link_.get_channel(face).compute_saturation_delay() <= ChannelState::kMaxSaturationDelay / 2)
    secure_link_.broadcast_on_face(face, encode_record(RecordType::airtime_report, report),
                                   ControlClass::pause);
  reports_[face] = std::move(report);
}

void LoadExchange::append_records(FaceId face, Bytes& records) {
  if (const Bytes report = listeners_.create_cell_report(); !report.empty())
    append_record(records, RecordType::cell_report, report);
  double own_price = 0;
  if (const auto report = reports_.find(face); report != reports_.end()) {
    append_record(records, RecordType::airtime_report, report->second);
    own_price = decode_airtime_report(report->second).value_or(AirtimeReport{}).price;
  }
  const std::uint8_t factor =
      encode_magnitude(compute_load_factor(link_.get_channel(face), own_price));
  append_record(records, RecordType::load_factor, {&factor, 1});
}

}  // namespace ridgecast::routing
