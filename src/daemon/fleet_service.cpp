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

FleetService::FleetService(Node& node, fleet::ReleaseHost* host,
                           std::function<fleet::Services()> probe_services)
    : distributor_(node) {
  if (host != nullptr && node.get_config().role == NodeRole::relay)
    updater_.emplace(node, distributor_, *host, std::move(probe_services));
}

telemetry::ReleaseReport FleetService::get_report() {
  telemetry::ReleaseReport report{.order_sequence = distributor_.get_store().get_order().sequence,
                                  .state = telemetry::ReleaseState::refused,
                                  .error = "an emulated or embedded pole takes no releases"};
  if (updater_) report = updater_->get_report();
  if (report.state == telemetry::ReleaseState::downloading && report.download_percent < 100 &&
      !distributor_.has_source(distributor_.get_store().get_order().newest))
    report.error = "no neighbour has more of the release";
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
    const Buffer packet = get_packets(request)[0];
    const fleet::Order order = get_or_throw(fleet::decode_order(packet));
    // Between nodes the digest breaks such a tie, but here the later command can still be told.
    if (order.sequence == distributor_.get_store().get_order().sequence)
      throw Failure(ErrorCode::not_ready,
                    "another 'ridgecast fleet' command has just sent an order");
    get_or_throw(distributor_.submit_order(packet));
    return Message();
  };
  const auto submit_block = [this](const Message& request) {
    const Json& header = request.header;
    get_or_throw(distributor_.submit_block({header.at("digest"), header.at("size")},
                                           header.at("block"), get_packets(request)));
    return Message();
  };
  const auto get_config = [this](const Message& request) {
    const auto contents = poll_config({request.header.at("digest"), request.header.at("size")});
    return contents ? Message{Json(), {*contents}} : Message();
  };
  return {{"get_fleet", get_fleet},
          {"get_fleet_config", get_config},
          {"submit_fleet_order", submit_order},
          {"submit_fleet_block", submit_block}};
}

std::optional<Bytes> FleetService::poll_config(fleet::FileId file) {
  fleet::FileStore& store = distributor_.get_store();
  if (fleet::compute_file_id(config_contents_) == file) return std::exchange(config_contents_, {});
  if (!store.get_order().has_config(file))
    throw Failure(ErrorCode::not_found, "the fleet order no longer lists that configuration");
  if (store.get_block_count(file) < file.get_block_count()) {
    distributor_.enable_download();
  } else if (!config_read_) {
    config_read_ = store.read_file(file, [this](Result<Bytes> contents) {
      config_contents_ = std::move(contents).value_or(Bytes());
      config_read_.reset();
    });
  }
  return std::nullopt;
}

}  // namespace ridgecast
