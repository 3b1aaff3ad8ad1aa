#include "fleet/downloader.hpp"

#include <cmath>

namespace ridgecast::fleet {
namespace {

/// The share of a channel's time that the chunks of all neighbours on it take together.
constexpr double kAirtimeShare = 0.05;
constexpr Duration kWriteRetryInterval = 10s;
/// Stands for the cost of a link that the router does not know, as in another link protocol.
constexpr double kUnknownLinkCost = 1e9;

}  // namespace

Downloader::Downloader(Node& node, FileStore& store, Advertiser& advertiser, BackgroundQueue& queue)
    : node_(node),
      environment_(node.get_environment()),
      store_(store),
      advertiser_(advertiser),
      queue_(queue),
      prefix_(make_fleet_name(*node.get_config().site_certificate)),
      timer_(environment_.scheduler, [this] { request_next_block(); }) {}

void Downloader::resume_download() {
  if (!timer_.is_running()) timer_.start_at(std::max(next_request_at_, environment_.now()));
}

void Downloader::on_chunk_received(const ndn::Data& data) {
  const std::uint64_t chunk = data.name.get_component(prefix_.size() + 1).to_number().value_or(0);
  const std::size_t offset = chunk % kChunksPerBlock;
  if (chunk / kChunksPerBlock != block_.index || offset >= block_.packets.size() ||
      !block_.packets[offset].empty() || data.name != make_chunk_name(prefix_, block_.file, chunk))
    return environment_.counters.increment("drop.fleet_unsolicited");
  if (!is_signed_chunk(data.packet, block_.file, chunk, *node_.get_config().site_certificate))
    return environment_.counters.increment("drop.fleet_bad_signature");

  block_.packets[offset] = data.packet;
  silent_source_.reset();
  if (std::ranges::any_of(block_.packets, &Buffer::empty))
    return timer_.start_at(std::max(next_request_at_, environment_.now() + kRequestTimeout));
  PartialBlock block = std::exchange(block_, {});
  if (block.index == store_.get_block_count(block.file))
    store_.store_block(block.file, block.index, std::move(block.packets));
  advertiser_.advertise_progress();
  timer_.cancel();
  resume_download();
}

void Downloader::request_next_block() {
  const auto source = std::exchange(silent_source_, std::nullopt);
  if (source && advertiser_.get_peers().contains(*source))
    ++advertiser_.get_peers()[*source].timeout_count;
  const Order& order = store_.get_order();
  for (const FileId file : order.list_files()) {
    if (node_.get_config().role != NodeRole::relay && !order.has_config(file)) continue;
    const std::size_t index = store_.get_block_count(file);
    if (index == file.get_block_count()) continue;
    silent_source_ = select_source(file);
    if (!silent_source_) continue;
    if (block_.file != file || block_.index != index)
      block_ = {file, index, FileStore::Block(file.get_block_chunk_count(index))};
    return request_missing_chunks(*silent_source_);
  }
}

std::optional<Neighbor> Downloader::select_source(FileId file) {
  const std::vector<NeighborInfo> links = node_.get_router().list_neighbors();
  std::optional<Neighbor> best_source;
  double best_cost = HUGE_VAL;
  for (auto& [neighbor, peer] : advertiser_.get_peers()) {
    if (peer.block_counts[file] <= store_.get_block_count(file)) continue;
    const auto link = std::ranges::find(links, neighbor, &NeighborInfo::neighbor);
    const double link_cost = link == links.end() ? kUnknownLinkCost : link->link_cost;
    const double cost = link_cost * std::exp2(peer.timeout_count);
    if (cost >= best_cost) continue;
    best_cost = cost;
    best_source = neighbor;
  }
  return best_source;
}

void Downloader::request_missing_chunks(Neighbor source) {
  int request_count = 0;
  for (std::size_t offset = 0; offset < block_.packets.size(); ++offset) {
    if (!block_.packets[offset].empty()) continue;
    const std::size_t chunk = block_.index * kChunksPerBlock + offset;
    queue_.send_packet(source,
                       ndn::encode_interest({.name = make_chunk_name(prefix_, block_.file, chunk),
                                             .nonce = environment_.random.draw_bits()}));
    ++request_count;
  }
  environment_.counters.increment("fleet.requested_chunks", request_count);

  const auto peer_count = std::ranges::count(advertiser_.get_peers(), source.face,
                                             [](const auto& peer) { return peer.first.face; });
  const double frame_seconds =
      node_.get_link_layer().get_face(source.face).get_channel().unicast.frame_seconds;
  const Duration chunk_interval =
      std::max(kMinChunkInterval,
               from_seconds(frame_seconds * static_cast<double>(peer_count + 1) / kAirtimeShare));
  const TimePoint now = environment_.now();
  next_request_at_ = now + request_count * chunk_interval;
  if (!store_.get_write_error().empty()) next_request_at_ += kWriteRetryInterval;
  timer_.start_at(std::max(next_request_at_, now + kRequestTimeout));
}

}  // namespace ridgecast::fleet
