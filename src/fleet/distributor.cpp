#include "fleet/distributor.hpp"

#include <fmt/format.h>

namespace ridgecast::fleet {
namespace {

constexpr std::size_t kMaxPendingReadCount = 16;
constexpr std::size_t kMaxRequestsPerRead = 8 * kChunksPerBlock;

}  // namespace

Distributor::Distributor(Node& node)
    : node_(node),
      counters_(node.get_environment().counters),
      site_(node.get_config().site_certificate),
      prefix_(make_fleet_name(*site_)),
      store_(node.get_environment(), site_, std::bind_front(&Node::free_disk_space, &node)),
      queue_(node.get_environment(), node.get_link_layer()),
      advertiser_(node.get_environment(), node.get_link_layer(), *site_, store_) {
  if (node.get_config().role == NodeRole::relay) enable_download();
  node.get_interest_plane().set_neighbor_service(
      {prefix_, std::bind_front(&Distributor::on_interest_received, this),
       std::bind_front(&Distributor::on_data_received, this)});
}

Result<> Distributor::submit_order(const Buffer& packet) {
  return store_.accept_order(packet).map([this] { advertiser_.advertise_new_order(); });
}

Result<> Distributor::submit_block(FileId file, std::size_t block, FileStore::Block packets) {
  if (std::ranges::count(store_.get_order().list_files(), file) == 0 ||
      block > store_.get_block_count(file) || block >= file.get_block_count() ||
      packets.size() != file.get_block_chunk_count(block)) {
    if (!store_.get_write_error().empty())
      return make_error(ErrorCode::storage_failure, store_.get_write_error());
    return make_error(ErrorCode::invalid_input,
                      fmt::format("block {} is not the next block of a file of the order", block));
  }
  for (std::size_t chunk = block * kChunksPerBlock; const Buffer& packet : packets) {
    if (!is_signed_chunk(packet, file, chunk++, *site_)) {
      return make_error(ErrorCode::unauthorized,
                        fmt::format("block {} is not signed by this site's key", block));
    }
  }
  store_.store_block(file, block, std::move(packets));
  advertiser_.advertise_progress();
  return {};
}

void Distributor::enable_download() {
  if (!downloader_) downloader_.emplace(node_, store_, advertiser_, queue_);
  if (!advertiser_.get_peers().empty()) downloader_->resume_download();
}

bool Distributor::has_source(const Release& release) {
  for (auto& [neighbor, peer] : advertiser_.get_peers()) {
    for (const FileId file : {release.config, release.package}) {
      if (peer.block_counts[file] > store_.get_block_count(file)) return true;
    }
  }
  return false;
}

void Distributor::on_interest_received(Neighbor sender, const ndn::Interest& interest) {
  if (advertiser_.handle_interest(sender, interest)) {
    if (downloader_) downloader_->resume_download();
    return;
  }
  const auto digest = interest.name.get_component(prefix_.size()).to_number();
  const auto chunk = interest.name.get_component(prefix_.size() + 1).to_number();
  for (const FileId file : store_.get_order().list_files()) {
    if (file.digest == digest && chunk && *chunk < file.get_chunk_count() &&
        *chunk / kChunksPerBlock < store_.get_block_count(file))
      return serve_chunk(sender, file, *chunk);
  }
  counters_.increment("drop.fleet_unknown_name");
}

void Distributor::on_data_received(const ndn::Data& data) {
  const ndn::Component kind = data.name.get_component(prefix_.size());
  if (!kind.has_text(kOrderKeyword, ndn::component_type::kKeyword)) {
    if (downloader_) downloader_->on_chunk_received(data);
  } else if (!std::ranges::equal(data.packet, store_.get_order_packet()) &&
             !submit_order(data.packet)) {
    counters_.increment("drop.fleet_order_refused");
  }
}

void Distributor::serve_chunk(Neighbor requester, FileId file, std::size_t chunk) {
  const std::pair key(file, chunk / kChunksPerBlock);
  const auto found = pending_reads_.find(key);
  if (found == pending_reads_.end() ? pending_reads_.size() == kMaxPendingReadCount
                                    : found->second.requests.size() == kMaxRequestsPerRead)
    return counters_.increment("drop.fleet_queue_full");
  PendingRead& read = pending_reads_[key];
  read.requests.emplace_back(requester, chunk % kChunksPerBlock);
  if (read.operation) return;
  read.operation = store_.read_block(file, key.second, [this, key](const auto& packets) {
    const auto entry = pending_reads_.extract(key);
    if (!packets) return;
    for (const auto& [neighbor, offset] : entry.mapped().requests)
      queue_.send_packet(neighbor, (*packets)[offset]);
  });
}

}  // namespace ridgecast::fleet
