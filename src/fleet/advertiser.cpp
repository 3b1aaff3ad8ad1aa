#include "fleet/advertiser.hpp"

namespace ridgecast::fleet {
namespace {

// The interval doubles after each advertisement, from one of the first three values to the fourth.
constexpr Duration kNewOrderInterval = 50ms;
constexpr Duration kRestartInterval = 250ms;
constexpr Duration kProgressInterval = 2s;
constexpr Duration kIdleInterval = 16s;
constexpr Duration kPeerTimeout = 4 * kIdleInterval;
constexpr std::size_t kMaxPeerCount = 256;

}  // namespace

Advertiser::Advertiser(Environment& environment, LinkLayer& link, const Certificate& site,
                       const FileStore& store)
    : environment_(environment),
      link_(link),
      store_(store),
      state_prefix_(make_fleet_name(site, "state")),
      order_prefix_(make_fleet_name(site, kOrderKeyword)),
      interval_(kIdleInterval),
      timer_(environment.scheduler, [this] { send_advertisement(); }) {
  if (store.get_order().sequence > 0) advertise_progress();
}

bool Advertiser::handle_interest(Neighbor sender, const ndn::Interest& interest) {
  if (state_prefix_.is_prefix_of(interest.name)) {
    on_advertisement(sender, ByteReader(interest.name.get_component(state_prefix_.size()).value));
    return true;
  }
  if (interest.name != order_prefix_) return false;
  if (store_.get_order().sequence > 0) send_limited_packet(sender, store_.get_order_packet());
  return true;
}

bool Advertiser::has_order(Neighbor neighbor) const {
  const auto found = peers_.find(neighbor);
  return found != peers_.end() && found->second.order_rank >= store_.get_order_rank();
}

void Advertiser::advertise_new_order() { shorten_interval(kNewOrderInterval); }

void Advertiser::advertise_before_restart() { shorten_interval(kRestartInterval); }

void Advertiser::advertise_progress() { shorten_interval(kProgressInterval); }

void Advertiser::on_advertisement(Neighbor sender, ByteReader reader) {
  const FileStore::OrderRank rank{reader.read_integer<std::uint32_t>(),
                                  reader.read_integer<std::uint64_t>()};
  if (!reader.is_valid()) return environment_.counters.increment("drop.fleet_malformed");
  heard_at_ = environment_.now();
  if (rank != store_.get_order_rank()) advertise_progress();
  if (rank > store_.get_order_rank()) {
    send_limited_packet(sender, ndn::encode_interest({.name = order_prefix_,
                                                      .can_be_prefix = true,
                                                      .nonce = environment_.random.draw_bits()}));
  }
  if (peers_.size() == kMaxPeerCount && !peers_.contains(sender)) {
    peers_.erase(std::ranges::min_element(peers_, {},
                                          [](const auto& peer) { return peer.second.heard_at; }));
  }
  Peer& peer = peers_[sender];
  peer = {
      .order_rank = rank, .heard_at = environment_.now(), .timeout_count = peer.timeout_count / 2};
  const std::vector<FileId> files = store_.get_order().list_files();
  while (reader.has_more()) {
    const FileId file = read_file_id(reader);
    const auto block_count = reader.read_integer<std::uint16_t>();
    if (std::ranges::count(files, file) > 0) peer.block_counts[file] = block_count;
    if (block_count < store_.get_block_count(file)) advertise_progress();
  }
}

void Advertiser::shorten_interval(Duration interval) {
  interval_ = std::min(interval_, interval);
  timer_.start_no_later_than(environment_.now() +
                             environment_.random.draw_duration(interval / 2, interval));
}

void Advertiser::send_advertisement() {
  std::erase_if(peers_, [&](const auto& peer) {
    return peer.second.heard_at + kPeerTimeout < environment_.now();
  });
  Bytes state;
  ByteWriter writer(state);
  writer.write_integer(store_.get_order_rank().first);
  writer.write_integer(store_.get_order_rank().second);
  for (const FileId file : store_.get_order().list_files()) {
    if (store_.get_block_count(file) == 0) continue;
    write_file_id(writer, file);
    writer.write_integer<std::uint16_t>(store_.get_block_count(file));
  }
  const Buffer packet =
      ndn::encode_interest({.name = ndn::Name(state_prefix_).append_component({.value = state}),
                            .nonce = environment_.random.draw_bits(),
                            .hop_limit = 1});
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    if (link_.get_properties(face).is_backbone)
      link_.get_face(face).send_packet(kBroadcastAddress, {.fragment = packet});
  }
  interval_ = std::min(2 * interval_, kIdleInterval);
  shorten_interval(interval_);
}

void Advertiser::send_limited_packet(Neighbor destination, Buffer packet) {
  if (!unicast_budget_.try_consume(environment_.now()))
    return environment_.counters.increment("drop.fleet_rate_limit");
  link_.send_packet(destination, {.fragment = std::move(packet)});
}

}  // namespace ridgecast::fleet
