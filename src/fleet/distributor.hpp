#pragma once

#include "fleet/downloader.hpp"

namespace ridgecast::fleet {

/// Spreads the newest order and its files from neighbour to neighbour. It uses only plain Interests
/// and Data, so it needs no route and works between different versions of the link protocol.
class Distributor {
 public:
  /// `node` is a pole, or a publisher, which fetches no file unasked. It must get no further event
  /// once this object is destroyed.
  explicit Distributor(Node& node);

  FileStore& get_store() { return store_; }
  Advertiser& get_advertiser() { return advertiser_; }
  /// See FileStore::accept_order().
  Result<> submit_order(const Buffer& packet);
  /// Stores one block of a file of the order, over any copy that it has. Blocks come in order.
  Result<> submit_block(FileId file, std::size_t block, FileStore::Block packets);
  /// Makes a publisher fetch the order's configurations too, as a pole does unasked.
  void enable_download();
  /// Returns true if a neighbour has advertised a block of `release` that this node lacks.
  bool has_source(const Release& release);

 private:
  /// The Interests that wait for one block to be read: each one's sender and offset in the block.
  struct PendingRead {
    std::vector<std::pair<Neighbor, std::size_t>> requests;
    OperationHandle operation;
  };

  void on_interest_received(Neighbor sender, const ndn::Interest& interest);
  void on_data_received(const ndn::Data& data);
  void serve_chunk(Neighbor requester, FileId file, std::size_t chunk);

  Node& node_;
  Counters& counters_;
  CertificatePtr site_;
  ndn::Name prefix_;
  FileStore store_;
  BackgroundQueue queue_;
  Advertiser advertiser_;
  std::optional<Downloader> downloader_;
  std::map<std::pair<FileId, std::size_t>, PendingRead> pending_reads_;
};

}  // namespace ridgecast::fleet
