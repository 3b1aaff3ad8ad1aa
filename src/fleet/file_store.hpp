#pragma once

#include "base/environment.hpp"
#include "fleet/order.hpp"

namespace ridgecast::fleet {

/// Returns the packet of the stored order, unverified; empty if there is none.
Buffer read_order_packet(Storage& storage);

/// The newest order and the verified packets of its files, on disk. Each file is stored from its
/// first block on, with no gaps.
class FileStore {
 public:
  using Block = Storage::Value;

  /// `free_disk_space` makes room for a write of that many bytes, if it can.
  FileStore(Environment& environment, CertificatePtr site,
            std::function<void(std::uint64_t)> free_disk_space);

  /// The packet is empty, and the sequence 0, until there is an order.
  const Buffer& get_order_packet() const { return order_packet_; }
  const Order& get_order() const { return order_; }
  /// Orders compare by sequence, and those that two operators sign at once by digest.
  using OrderRank = std::pair<std::uint32_t, std::uint64_t>;
  OrderRank get_order_rank() const { return order_rank_; }
  /// Fails unless `packet` is signed and ranks higher. Erases the files that it does not list.
  Result<> accept_order(const Buffer& packet);
  /// Takes the order of `source` if it ranks higher, and the blocks that this store lacks. They are
  /// not verified, so this store must be opened again before it serves them.
  void merge_store(FileStore& source, bool includes_packages);

  std::size_t get_block_count(FileId file) const;
  /// `packets` are verified, and `block` is at most get_block_count().
  void store_block(FileId file, std::size_t block, Block packets);
  /// Verifies what it reads. If `block` is lost or damaged, the file ends before it until
  /// store_block() replaces it; the later blocks then count again.
  [[nodiscard]] OperationHandle read_block(FileId file, std::size_t block, Callback<Block> on_read);
  /// Reads the contents of `file`, block by block as read_block() does.
  [[nodiscard]] OperationHandle read_file(FileId file, Callback<Bytes> on_read);
  /// Returns the reason why the latest write failed; empty if it succeeded.
  const std::string& get_write_error() const { return write_error_; }

 private:
  class BlockRead;
  class FileRead;

  bool has_block_key(FileId file, std::size_t block);
  /// Makes room for the rest of `file`.
  void reserve_space(FileId file);
  void load_block_counts();
  void save_block_count(FileId file, std::size_t block_count);
  void sync_writes();

  Environment& environment_;
  CertificatePtr site_;
  std::function<void(std::uint64_t)> free_disk_space_;
  TimePoint next_reservation_at_;
  Buffer order_packet_;
  Order order_;
  OrderRank order_rank_;
  std::map<FileId, std::size_t> block_counts_;
  /// The checksums of the blocks whose signatures this process has verified.
  std::map<FileId, std::map<std::size_t, std::uint64_t>> verified_checksums_;
  std::string write_error_;
};

}  // namespace ridgecast::fleet
