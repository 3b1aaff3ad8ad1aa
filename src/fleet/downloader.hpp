#pragma once

#include "fleet/advertiser.hpp"
#include "fleet/background_queue.hpp"
#include "node/node.hpp"

namespace ridgecast::fleet {

/// Fetches the files of the order from neighbours, one block at a time, within a share of airtime.
/// A publisher fetches only configurations.
class Downloader {
 public:
  Downloader(Node& node, FileStore& store, Advertiser& advertiser, BackgroundQueue& queue);

  /// Call it when a neighbour may have a block that this node lacks.
  void resume_download();
  void on_chunk_received(const ndn::Data& data);

 private:
  struct PartialBlock {
    FileId file;
    std::size_t index = 0;
    FileStore::Block packets;
  };

  void request_next_block();
  /// Returns the neighbour with the cheapest link of those that have the next block of `file`.
  std::optional<Neighbor> select_source(FileId file);
  void request_missing_chunks(Neighbor source);

  Node& node_;
  Environment& environment_;
  FileStore& store_;
  Advertiser& advertiser_;
  BackgroundQueue& queue_;
  ndn::Name prefix_;
  PartialBlock block_;
  /// The neighbour that got the latest request, until it answers.
  std::optional<Neighbor> silent_source_;
  TimePoint next_request_at_;
  Timer timer_;
};

}  // namespace ridgecast::fleet
