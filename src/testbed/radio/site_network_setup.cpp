// Builds the media and ports of a site from its plan.

#include "../../cell/knob.hpp"
#include <numeric>

#include "testbed/radio/channel_selection.hpp"
#include "testbed/radio/site_network.hpp"
#include "testbed/radio/wire.hpp"
#include "testbed/scenario/sampling.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMaxRadioCount = 3;
constexpr double kOffsiteMbps = 10'000;
constexpr std::size_t kOffsiteBatchFrames = 64;

}  // namespace

SiteNetwork::SiteNetwork(const SitePlan& plan)
    : plan_(plan), nodes_(plan.nodes.size()), stations_(plan) {
  const SiteSettings& settings = plan.settings;
  for (unsigned number = 0; number < settings.get_channel_count(); ++number) {
    auto channel = std::make_unique<Channel>(settings, number, stations_);
    channels_.push_back(channel.get());
    media_.push_back(std::move(channel));
  }
  add_radios();
  add_monitors();
  if (plan.uplink_pole) add_wires();
  for (NodeIndex node = 0; node < nodes_.size(); ++node) update_activity(node);
  place_stations();
}

void SiteNetwork::add_radios() {
  const bool has_access_channels = plan_.settings.access_channel_count > 0;
  const auto pole_channels =
      has_access_channels ? assign_pole_channels(plan_) : std::vector<std::uint16_t>();
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (plan_.nodes[node].is_offsite) continue;
    nodes_[node].accountants.resize(plan_.nodes[node].role == DeviceRole::phone ? 1
                                                                                : kMaxRadioCount);
    if (has_access_channels && plan_.nodes[node].role == DeviceRole::phone) {
      stations_.add_station(add_radio(node, 1));
      continue;
    }
    add_radio(node, 0);
    if (node < pole_channels.size()) stations_.add_pole(add_radio(node, pole_channels[node]));
    if (plan_.settings.backbone_channel_count > 1) add_radio(node, channels_.size() - 1);
  }
}

Radio& SiteNetwork::add_radio(NodeIndex node, std::uint16_t channel) {
  const RadioSettings settings = plan_.settings.get_radio(channel);
  const bool is_backbone = plan_.settings.is_backbone_channel(channel);
  Radio& radio =
      radios_.emplace_back(Radio{create_port(node, channel,
                                             {.is_backbone = is_backbone,
                                              .is_access = !is_backbone || channels_.size() == 1,
                                              .unicast_mbps = settings.unicast_mbps,
                                              .broadcast_mbps = settings.broadcast_mbps,
                                              .aggregation_frames = settings.aggregation_frames,
                                              .queue_frames = settings.queue_frames,
                                              .mtu = settings.mtu})});
  radio.device.is_wireless = true;
  radio.device.has_transmit_status = settings.has_transmit_status;
  if (plan_.nodes[node].role == DeviceRole::phone) {
    radio.is_limited_to_pole = settings.phone_links == PhoneLinks::pole;
    radio.senses_on_demand = plan_.nodes[node].is_browser && !is_backbone;
    radio.device.has_transmit_status &= !radio.senses_on_demand;
  } else {
    radio.device.properties.channel_id = channel;
    radio.device.properties.rts_threshold = settings.rts_threshold;
    radio.device.properties.has_access_categories = settings.has_access_categories;
  }
  if (radio.device.properties.has_access_categories) {
    for (QueueIndex queue = 0; queue < kAccessCategoryCount; ++queue)
      radio.access.enable_queue(queue);
  }
  if (!is_backbone) {
    using U = std::uint16_t;
    static const AccessEdcaTables custom{AccessEdca{{{{1, 7, U(KNOB(VMAX, 15))}, {std::uint8_t(KNOB(EA, 2)), U(KNOB(EMIN, 15)), U(KNOB(EMAX, 1023))}, {1, 7, U(KNOB(KMAX, 15))}}}, {2, U(KNOB(PMIN, 63)), U(KNOB(PMAX, 1023))}}};
    const AccessEdcaTables& tables = settings.has_etsi_minimums ? kEtsiAccessEdcaTables : custom;
    radio.access.set_parameters(node < plan_.pole_count ? tables.pole : tables.phone);
  }
  radio.accountant = &nodes_[node].accountants.at(radio.face);
  radio.position = plan_.nodes[node].get_position();
  if (node < plan_.pole_count && !is_backbone) {
    radio.device.is_access_point = true;
    radio.access_point = std::make_unique<AccessPoint>(AccessPoint{plan_.pole_count});
  }
  if (node < plan_.pole_count && settings.dtim > 0s) {
    radio.device.are_broadcasts_held = true;
    radio.device.dtim_period = settings.dtim;
    radio.access.enable_queue(kDtimQueue);
    radio.dtim_phase =
        Duration(derive_seed(plan_.settings.seed, "dtim", node) % settings.dtim.count());
  }
  channels_[channel]->add_radio(radio);
  nodes_[node].ports.push_back(&radio);
  return radio;
}

void SiteNetwork::add_monitors() {
  std::vector<NodeIndex> poles(plan_.pole_count);
  std::iota(poles.begin(), poles.end(), 0);
  SeededRandom random(derive_seed(plan_.settings.seed, "monitors"));
  const std::size_t count = std::lround(plan_.settings.backbone.capture_ratio * plan_.pole_count);
  for (const NodeIndex pole : draw_sample(poles, count, random)) {
    for (Port* port : nodes_[pole].ports)
      static_cast<Radio*>(port)->has_monitor = port->device.properties.is_backbone;
  }
}

void SiteNetwork::add_wires() {
  const UplinkSettings& uplink = *plan_.settings.uplink;
  add_wire({*plan_.uplink_pole, plan_.pole_count},
           {.is_backbone = true,
            .is_point_to_point = true,
            .unicast_mbps = uplink.mbps,
            .broadcast_mbps = uplink.mbps},
           uplink.delay);
  std::vector<NodeIndex> offsite_nodes;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (plan_.nodes[node].is_offsite) offsite_nodes.push_back(node);
  }
  add_wire(offsite_nodes,
           {.is_backbone = true,
            .is_access = true,
            .unicast_mbps = kOffsiteMbps,
            .broadcast_mbps = kOffsiteMbps,
            .aggregation_frames = kOffsiteBatchFrames},
           get_lookahead());
}

void SiteNetwork::add_wire(const std::vector<NodeIndex>& nodes, const LinkProperties& properties,
                           Duration delay) {
  auto wire = std::make_unique<Wire>(delay, get_lookahead(),
                                     derive_seed(plan_.settings.seed, "wire", media_.size()));
  for (const NodeIndex node : nodes) {
    nodes_[node].ports.push_back(&wire->add_port(create_port(node, media_.size(), properties)));
  }
  media_.push_back(std::move(wire));
}

Port SiteNetwork::create_port(NodeIndex node, std::size_t medium_index,
                              LinkProperties properties) const {
  properties.local_address = to_link_address(node);
  return {.node = node,
          .face = static_cast<FaceId>(nodes_[node].ports.size()),
          .medium_index = static_cast<std::uint16_t>(medium_index),
          .device = {properties}};
}

}  // namespace ridgecast::testbed
