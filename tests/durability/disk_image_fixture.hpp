#pragma once

#include "base/storage_codec.hpp"
#include "directory/records.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {

/// A site whose nodes can restart from an altered copy of a disk.
class DiskImageFixture : public SiteFixture {
 protected:
  using DiskImage = std::map<std::string, Storage::Value>;

  DiskImage copy_disk(std::size_t pole) {
    DiskImage image;
    get_storage(pole).scan_prefix("", [&](auto key, auto& value) { image.emplace(key, value); });
    return image;
  }

  void restore_disk(std::size_t pole, const DiskImage& image) {
    stop_node(pole);
    get_storage(pole).erase_all();
    for (const auto& [key, value] : image) get_storage(pole).write_value(key, value);
    get_storage(pole).sync_writes([](const Result<>&) {});
    run_for(1s);
    restart_node(pole);
  }

  void restart_without_keys(std::size_t pole, std::string_view prefix) {
    DiskImage image = copy_disk(pole);
    EXPECT_GT(std::erase_if(image, [&](auto& item) { return item.first.starts_with(prefix); }), 0);
    restore_disk(pole, image);
  }

  /// Erases the segments from `first` to before `end` from `image`.
  static void erase_segments(DiskImage& image, StreamId stream, SegmentNumber first,
                             SegmentNumber end) {
    for (const std::string_view prefix : {"segment/1/", "segment-index/1/"}) {
      image.erase(image.lower_bound(make_storage_key(prefix, stream, first)),
                  image.lower_bound(make_storage_key(prefix, stream, end)));
    }
  }

  /// Returns how many segments of `stream` are on the disk of `node` with their top layer.
  std::size_t count_stored_segments(std::size_t node, StreamId stream) {
    std::size_t count = 0;
    get_storage(node).scan_keys(make_storage_key("segment/1/", stream),
                                [&](auto key) { count += key.back() == kMaxLayerCount; });
    return count;
  }

  /// Withdraws `stream` at `pole`, and returns the record that restores it.
  Result<Buffer> withdraw_reversibly(std::size_t pole, const Stream& stream) {
    const Buffer withdrawal =
        sign_withdrawal({stream.name, stream.version, std::vector<std::uint64_t>(), true}, site)
            .value();
    publish_record(pole, withdrawal);
    return sign_restoration({stream.name, directory::get_fingerprint(withdrawal)}, site);
  }

  static std::vector<Bytes> make_small_payloads() { return make_payloads(0, {90, 90, 90, 90}); }
};

}  // namespace ridgecast::test
