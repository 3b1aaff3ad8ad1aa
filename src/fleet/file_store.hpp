#pragma once

#include "base/environment.hpp"
#include "fleet/order.hpp"

namespace ridgecast::fleet {

/// The newest order and the verified packets of its files, on disk. Each file is stored from its
/// first block on, with no gaps.
class FileStore {
 public:
  using Block = Storage::Value;

  FileStore(Environment& environment, CertificatePtr site);

  /// The packet is empty, and the sequence 0, until there is an order.
  const Buffer& get_order_packet() const { return order_packet_; }
  const Order& get_order() const { return order_; }
  /// Orders compare by sequence, and those that two operators sign at once by digest.
  using OrderRank = std::pair<std::uint32_t, std::uint64_t>;
  OrderRank get_order_rank() const { return order_rank_; }
  /// Fails unless `packet` is signed and ranks higher. Erases the files that it does not list.
  Result<> accept_order(const Buffer& packet);

  std::size_t get_block_count(FileId file) const;
  void append_block(FileId file, Block packets);
  /// Runs `on_read` as a Callback. If the disk has lost `block`, the file is cut short before it.
  [[nodiscard]] OperationHandle read_block(FileId file, std::size_t block, Callback<Block> on_read);
  /// Returns the reason why the latest write failed; empty if it succeeded.
  const std::string& get_write_error() const { return write_error_; }

 private:
  class BlockRead;

  void load_block_counts();
  void save_block_count(FileId file, std::size_t block_count);
  void sync_writes();

  Environment& environment_;
  CertificatePtr site_;
  Buffer order_packet_;
  Order order_;
  OrderRank order_rank_;
  std::map<FileId, std::size_t> block_counts_;
  std::string write_error_;
};

}  // namespace ridgecast::fleet
