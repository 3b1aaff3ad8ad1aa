#include "fleet/file_store.hpp"

#include <fmt/format.h>

#include "base/storage_codec.hpp"

namespace ridgecast::fleet {
namespace {

constexpr std::string_view kOrderKey = "fleet-order/1";
constexpr std::string_view kBlockCountPrefix = "fleet-file/1/";
/// With its name, its signature and the database's overhead.
constexpr std::size_t kMaxStoredChunkSize = kChunkSize + 400;
/// Until its next checkpoint, the database's log has a second copy of what was written.
constexpr std::size_t kMaxLogBytes = 8 << 20;
/// Longer than a sync takes, so that an eviction shows in the free space before the next one.
constexpr Duration kReservationInterval = 2s;

std::string make_block_count_key(FileId file) {
  return make_storage_key(kBlockCountPrefix, file.digest, file.size);
}

std::string make_block_key(FileId file, std::uint16_t block) {
  return make_storage_key("fleet-block/1/", file.digest, block);
}

FileStore::OrderRank compute_rank(const Order& order, const Buffer& packet) {
  return {order.sequence, compute_file_id(packet).digest};
}

std::uint64_t compute_block_checksum(const FileStore::Block& packets) {
  Bytes bytes;
  for (const Buffer& packet : packets) ByteWriter(bytes).write_element(0, packet);
  return truncate_digest(compute_sha256(bytes));
}

}  // namespace

Buffer read_order_packet(Storage& storage) {
  const Storage::Value value = storage.read_value(kOrderKey).value_or(Storage::Value());
  return value.empty() ? Buffer() : value.front();
}

/// Reads one block. Unless it has a verified checksum, its signatures are verified at the pace of a
/// download, so that the node's other work goes on.
class FileStore::BlockRead final : public Operation {
 public:
  BlockRead(FileStore& store, FileId file, std::size_t block, Callback<Block> on_read)
      : store_(store),
        file_(file),
        block_(block),
        on_read_(std::move(on_read)),
        timer_(store.environment_.scheduler,
               [this] { packets_.empty() ? load_packets() : verify_next_packet(); }),
        prefetch_(store.environment_.storage.prefetch_values({make_block_key(file, block)},
                                                             [this] { timer_.start_after(0s); })) {
    if (!prefetch_) timer_.start_after(0s);
  }

 private:
  void load_packets() {
    packets_ =
        store_.environment_.storage.read_value(make_block_key(file_, block_)).value_or(Block());
    if (packets_.size() != file_.get_block_chunk_count(block_)) return report_damage();
    checksum_ = compute_block_checksum(packets_);
    const auto& checksums = store_.verified_checksums_[file_];
    const auto found = checksums.find(block_);
    if (found == checksums.end() || found->second != checksum_) return verify_next_packet();
    finish_read(std::move(packets_));
  }

  void verify_next_packet() {
    if (!is_signed_chunk(packets_[verified_count_], file_,
                         block_ * kChunksPerBlock + verified_count_, *store_.site_))
      return report_damage();
    if (++verified_count_ < packets_.size()) return timer_.start_after(kMinChunkInterval);
    store_.verified_checksums_[file_][block_] = checksum_;
    finish_read(std::move(packets_));
  }

  void report_damage() {
    if (block_ < store_.get_block_count(file_)) {
      store_.environment_.counters.increment("drop.fleet_block_damaged");
      store_.save_block_count(file_, block_);
    }
    finish_read(
        make_error(ErrorCode::not_found, fmt::format("block {} is lost or damaged", block_)));
  }

  /// The callback may destroy this operation.
  void finish_read(Result<Block> result) { std::exchange(on_read_, {})(std::move(result)); }

  FileStore& store_;
  FileId file_;
  std::size_t block_;
  Callback<Block> on_read_;
  Block packets_;
  std::uint64_t checksum_ = 0;
  std::size_t verified_count_ = 0;
  Timer timer_;
  OperationHandle prefetch_;
};

class FileStore::FileRead final : public Operation {
 public:
  FileRead(FileStore& store, FileId file, Callback<Bytes> on_read)
      : store_(store),
        file_(file),
        on_read_(std::move(on_read)),
        timer_(store.environment_.scheduler, [this] { read_next_block(); }) {
    contents_.reserve(file.size);
    timer_.start_after(0s);
  }

 private:
  void read_next_block() {
    if (next_block_ == file_.get_block_count())
      return std::exchange(on_read_, {})(std::move(contents_));
    block_read_ = store_.read_block(file_, next_block_++, [this](const Result<Block>& packets) {
      if (!packets) return std::exchange(on_read_, {})(tl::unexpected(packets.error()));
      for (const Buffer& packet : *packets)
        ByteWriter(contents_).write_bytes(ndn::get_data_content(packet));
      read_next_block();
    });
  }

  FileStore& store_;
  FileId file_;
  Callback<Bytes> on_read_;
  Bytes contents_;
  std::size_t next_block_ = 0;
  Timer timer_;
  OperationHandle block_read_;
};

FileStore::FileStore(Environment& environment, CertificatePtr site,
                     std::function<void(std::uint64_t)> free_disk_space)
    : environment_(environment),
      site_(std::move(site)),
      free_disk_space_(std::move(free_disk_space)) {
  load_block_counts();
  const Buffer packet = read_order_packet(environment.storage);
  if (const Result<Order> order = verify_order(packet, *site_)) {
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
  std::erase_if(verified_checksums_,
                [&](const auto& entry) { return !block_counts_.contains(entry.first); });
  next_reservation_at_ = {};
  sync_writes();  // A full disk still accepts a transaction that only erases.
  environment_.storage.write_value(kOrderKey, {packet});
  sync_writes();
  return {};
}

void FileStore::merge_store(FileStore& source, bool includes_packages) {
  std::ignore = accept_order(source.order_packet_);
  for (const FileId file : order_.list_files()) {
    if (!includes_packages && !order_.has_config(file)) continue;
    for (auto block = get_block_count(file); block < source.get_block_count(file); ++block) {
      auto packets = source.environment_.storage.read_value(make_block_key(file, block));
      if (!packets) break;
      store_block(file, block, std::move(*packets));
    }
  }
}

std::size_t FileStore::get_block_count(FileId file) const {
  const auto found = block_counts_.find(file);
  return found == block_counts_.end() ? 0 : found->second;
}

void FileStore::store_block(FileId file, std::size_t block, Block packets) {
  reserve_space(file);
  if (!write_error_.empty()) environment_.storage.write_value(kOrderKey, {order_packet_});
  verified_checksums_[file][block] = compute_block_checksum(packets);
  environment_.storage.write_value(make_block_key(file, block), std::move(packets));
  std::size_t block_count = std::max(get_block_count(file), block + 1);
  while (block_count < file.get_block_count() && has_block_key(file, block_count)) ++block_count;
  save_block_count(file, block_count);
}

OperationHandle FileStore::read_block(FileId file, std::size_t block, Callback<Block> on_read) {
  return std::make_unique<BlockRead>(*this, file, block, std::move(on_read));
}

OperationHandle FileStore::read_file(FileId file, Callback<Bytes> on_read) {
  return std::make_unique<FileRead>(*this, file, std::move(on_read));
}

bool FileStore::has_block_key(FileId file, std::size_t block) {
  bool is_found = false;
  environment_.storage.scan_keys(make_block_key(file, block),
                                 [&](std::string_view) { is_found = true; });
  return is_found;
}

void FileStore::reserve_space(FileId file) {
  if (environment_.now() < next_reservation_at_) return;
  next_reservation_at_ = environment_.now() + kReservationInterval;
  const std::size_t stored_count =
      std::min(get_block_count(file) * kChunksPerBlock, file.get_chunk_count());
  const std::size_t missing_bytes = (file.get_chunk_count() - stored_count) * kMaxStoredChunkSize;
  free_disk_space_(missing_bytes + std::min(missing_bytes, kMaxLogBytes));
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
