#pragma once

#include <gmock/gmock.h>

#include "support/test_mesh.hpp"

namespace ridgecast::test {

/// Returns the error of `result`, or nothing if it succeeded.
template <typename Value>
std::optional<ErrorCode> get_error(const Result<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

bool has_message(ByteSpan wire, MessageType type);

/// A publisher at the end of a chain of poles. Nodes up to two positions apart are linked.
class SiteFixture : public testing::Test, public TestMesh {
 protected:
  static constexpr std::size_t kPublisher = 0;
  static constexpr SegmentNumber kClipSegmentCount = 5;

  /// Adds poles 1 to `count`; `custody_bytes` gives the capacities of the first ones.
  void build_site(std::size_t count, double loss_ratio = 0.1,
                  const std::vector<std::uint64_t>& custody_bytes = {});
  std::size_t add_phone(std::size_t neighbor, double loss_ratio = 0);
  void set_connected(std::size_t index, bool is_connected);
  void stop_node(std::size_t index);
  void restart_node(std::size_t index);
  void wipe_node(std::size_t index);
  bool wait_until_ready(Duration timeout);

  Directory& get_directory(std::size_t index) { return get_node(index).get_directory(); }
  Result<CatalogPage> list_catalog(std::size_t index, const CatalogQuery& query);
  void publish_record(std::size_t index, const Result<Buffer>& site_record);
  /// Counts the frames, one for each receiver, that carry a message of `type` from now on.
  void count_messages(MessageType type, std::size_t& count);

  /// Appends and finishes a clip whose segment n has the payloads of seed `first_seed + n`.
  static void write_clip(Publication& publication, std::uint64_t first_seed = 0);
  /// Publishes a clip from kPublisher and waits until three poles have acknowledged it.
  StreamPtr hand_over_clip(std::string_view name, std::uint64_t first_seed = 0);
  /// Waits until the newest publication of a node is safe, and returns its stream.
  StreamPtr wait_until_safe(std::size_t index = kPublisher);
  PublicationStatus get_newest_status(std::size_t index = kPublisher);

  /// Returns the running poles that have custody of anything.
  std::vector<std::size_t> list_custodians();
  /// Empties all caches, then fetches `count` segments from `first` and compares every layer.
  void expect_retrievable(std::size_t index, const StreamPtr& stream, std::uint64_t first_seed = 0,
                          SegmentNumber first = 0, SegmentNumber count = kClipSegmentCount);

  std::size_t pole_count = 0;

 private:
  std::vector<std::size_t> list_running_poles() const;

  double loss_ratio_ = 0;
  std::set<std::size_t> stopped_nodes_;
};

}  // namespace ridgecast::test
