#include "daemon/fleet_service.hpp"

#include "gateway/pole_json.hpp"
#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

/// Splits the one attachment of `request` into TLV elements.
std::vector<Buffer> get_packets(const control::Message& request) {
  if (request.attachments.size() != 1 || request.attachments[0].empty())
    throw_invalid_input("the request needs one attachment");
  std::vector<Buffer> packets;
  for (ByteReader reader(request.attachments[0]); reader.has_more();) {
    const ByteSpan rest = reader.get_remaining();
    reader.read_element();
    packets.emplace_back(rest.first(rest.size() - reader.get_remaining().size()));
  }
  return packets;
}

}  // namespace

FleetService::FleetService(Node& node, fleet::ReleaseHost* host) : distributor_(node) {
  if (host != nullptr && node.get_config().role == NodeRole::relay)
    updater_.emplace(node, distributor_.get_store(), *host);
}

telemetry::ReleaseReport FleetService::get_report() {
  telemetry::ReleaseReport report{.order_sequence = distributor_.get_store().get_order().sequence,
                                  .state = telemetry::ReleaseState::refused,
                                  .error = "an emulated or embedded pole takes no releases"};
  if (updater_) report = updater_->get_report();
  report.version = RIDGECAST_VERSION;
  return report;
}

control::MethodTable FleetService::list_control_methods(telemetry::Collector& collector) {
  using control::Message;
  const auto get_fleet = [this, &collector](const Message&) {
    const fleet::FileStore& store = distributor_.get_store();
    const Buffer& order = store.get_order_packet();
    return Message{{{"poles", collector.list_poles()}, {"write_error", store.get_write_error()}},
                   {Bytes(order.begin(), order.end())}};
  };
  const auto submit_order = [this](const Message& request) {
    get_or_throw(distributor_.submit_order(get_packets(request)[0]));
    return Message();
  };
  const auto submit_block = [this](const Message& request) {
    const Json& header = request.header;
    get_or_throw(distributor_.submit_block({header.at("digest"), header.at("size")},
                                           header.at("block"), get_packets(request)));
    return Message();
  };
  return {{"get_fleet", get_fleet},
          {"submit_fleet_order", submit_order},
          {"submit_fleet_block", submit_block}};
}

}  // namespace ridgecast
