#include "fleet/file_store.hpp"

#include <fmt/format.h>

#include "base/storage_codec.hpp"

namespace ridgecast::fleet {
namespace {

constexpr std::string_view kOrderKey = "fleet-order/1";
constexpr std::string_view kBlockCountPrefix = "fleet-file/1/";

std::string make_block_count_key(FileId file) {
  return make_storage_key(kBlockCountPrefix, file.digest, file.size);
}

std::string make_block_key(FileId file, std::uint16_t block) {
  return make_storage_key("fleet-block/1/", file.digest, block);
}

FileStore::OrderRank compute_rank(const Order& order, const Buffer& packet) {
  return {order.sequence, compute_file_id(packet).digest};
}

}  // namespace

class FileStore::BlockRead final : public Operation {
 public:
  BlockRead(Environment& environment, const std::string& key, std::function<void()> on_ready)
      : timer_(environment.scheduler, std::move(on_ready)),
        prefetch_(environment.storage.prefetch_values({key}, [this] { timer_.start_after(0s); })) {
    if (!prefetch_) timer_.start_after(0s);
  }

 private:
  Timer timer_;
  OperationHandle prefetch_;
};

FileStore::FileStore(Environment& environment, CertificatePtr site)
    : environment_(environment), site_(std::move(site)) {
  load_block_counts();
  for (const Buffer& packet : environment.storage.read_value(kOrderKey).value_or(Block())) {
    const Result<Order> order = verify_order(packet, *site_);
    if (!order) continue;
    order_ = *order;
    order_packet_ = packet;
    order_rank_ = compute_rank(order_, packet);
  }
}

Result<> FileStore::accept_order(const Buffer& packet) {
  const Result<Order> order = verify_order(packet, *site_);
  if (!order) return tl::unexpected(order.error());
  const OrderRank rank = compute_rank(*order, packet);
  if (rank <= order_rank_) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("fleet order {} is not newer than order {}, which this node has",
                                  order->sequence, order_.sequence));
  }
  order_ = *order;
  order_packet_ = packet;
  order_rank_ = rank;
  std::erase_if(block_counts_, [&](const auto& entry) {
    const FileId file = entry.first;
    if (std::ranges::count(order_.list_files(), file) > 0) return false;
    for (std::size_t block = 0; block < file.get_block_count(); ++block)
      environment_.storage.erase_value(make_block_key(file, block));
    environment_.storage.erase_value(make_block_count_key(file));
    return true;
  });
  sync_writes();  // A full disk still accepts a transaction that only erases.
  environment_.storage.write_value(kOrderKey, {packet});
  sync_writes();
  return {};
}

std::size_t FileStore::get_block_count(FileId file) const {
  const auto found = block_counts_.find(file);
  return found == block_counts_.end() ? 0 : found->second;
}

void FileStore::append_block(FileId file, Block packets) {
  const std::size_t block = get_block_count(file);
  if (!write_error_.empty()) environment_.storage.write_value(kOrderKey, {order_packet_});
  environment_.storage.write_value(make_block_key(file, block), std::move(packets));
  save_block_count(file, block + 1);
}

OperationHandle FileStore::read_block(FileId file, std::size_t block, Callback<Block> on_read) {
  const std::string key = make_block_key(file, block);
  return std::make_unique<BlockRead>(
      environment_, key, [=, this, on_read = std::move(on_read)]() mutable {
        std::optional<Block> packets = environment_.storage.read_value(key);
        // The callback may destroy the operation, which owns this lambda.
        const Callback<Block> callback = std::move(on_read);
        if (packets && packets->size() == file.get_block_chunk_count(block))
          return callback(std::move(*packets));
        if (block < get_block_count(file)) save_block_count(file, block);
        callback(make_error(ErrorCode::not_found, fmt::format("block {} is not on disk", block)));
      });
}

void FileStore::load_block_counts() {
  block_counts_.clear();
  environment_.storage.scan_prefix(kBlockCountPrefix, [&](std::string_view key, const auto& value) {
    ByteReader key_reader(to_bytes(key.substr(kBlockCountPrefix.size())));
    ByteReader value_reader = decode_checked_value(value);
    block_counts_[read_file_id(key_reader)] = value_reader.read_integer<std::uint16_t>();
  });
}

void FileStore::save_block_count(FileId file, std::size_t block_count) {
  block_counts_[file] = block_count;
  Bytes value;
  ByteWriter(value).write_integer<std::uint16_t>(block_count);
  environment_.storage.write_value(make_block_count_key(file), encode_checked_value(value));
  sync_writes();
}

void FileStore::sync_writes() {
  environment_.storage.sync_writes([this](const Result<>& result) {
    write_error_ = result ? "" : result.error().message;
    if (!result) load_block_counts();
  });
}

}  // namespace ridgecast::fleet
