#include "testbed/browser/page_loader.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

// The gzipped sizes of the files in web/dist.
constexpr std::uint32_t kDocumentSize = 408;
constexpr std::array<std::uint32_t, 6> kAssetSizes{2870, 6839, 10205, 964, 1169, 744};
/// Two images, the web manifest and the decoder probe; then the thumbnails' VP9 decoder.
constexpr std::array<std::uint32_t, 7> kLateAssetSizes{238, 245, 301, 2273, 830, 3624, 86513};
constexpr std::uint32_t kThumbnailSize = 9000;
constexpr std::uint32_t kEmptyCatalogSize = 30;
constexpr std::uint32_t kCatalogEntrySize = 280;
constexpr std::size_t kReplayPageSize = 12;
constexpr std::size_t kVisibleThumbnailCount = 6;

constexpr Duration kRequestTimeout = 12s;
constexpr Duration kFetchRetryDelay = 2s;
constexpr Duration kBrowsingPollPeriod = 3s;
constexpr Duration kWatchingPollPeriod = 15s;
constexpr Duration kThumbnailRefreshPeriod = 60s;

// Indices into `queues_` once the page has rendered; 0 and 1 poll the catalogues.
constexpr std::size_t kFirstThumbnailQueue = 2;
constexpr std::size_t kLateAssetQueue = 4;

}  // namespace

PageLoader::FetchQueue::FetchQueue(PageLoader& loader)
    : owner(loader),
      connection(loader.host_, loader.pool_),
      timer(loader.host_.get_scheduler(), [this] { send_request(); }) {}

void PageLoader::FetchQueue::start_fetches(std::vector<std::uint32_t> file_sizes,
                                           std::function<void()> on_finished, Duration delay) {
  sizes = std::move(file_sizes);
  on_done = std::move(on_finished);
  timer.start_after(delay);
}

void PageLoader::FetchQueue::send_request() {
  if (owner.host_.now() < owner.suspended_until_) return timer.start_at(owner.suspended_until_);
  timer.start_after(kRequestTimeout);
  connection.start_request({.file_size = sizes.front()},
                           std::bind_front(&FetchQueue::on_response, this));
}

void PageLoader::FetchQueue::on_response(const HttpResponse& response) {
  if (response.error) return timer.start_after(kFetchRetryDelay);
  sizes.erase(sizes.begin());
  if (!sizes.empty()) return send_request();
  timer.cancel();
  std::exchange(on_done, {})();
}

PageLoader::PageLoader(HttpHost& host, ConnectionPool& pool, PageCatalog catalog, TimePoint open_at)
    : host_(host), pool_(pool), catalog_(catalog) {
  while (queues_.size() < kAssetSizes.size())
    queues_.push_back(std::make_unique<FetchQueue>(*this));
  queues_[0]->start_fetches(
      {kDocumentSize}, [this] { load_assets(); }, std::max(open_at - host.now(), 0us));
}

void PageLoader::load_assets() {
  for (const std::uint32_t size : kAssetSizes) {
    queues_[pending_asset_count_++]->start_fetches({size}, [this] {
      if (--pending_asset_count_ == 0) render_page();
    });
  }
}

void PageLoader::render_page() {
  has_rendered_ = true;
  queues_[kLateAssetQueue]->start_fetches({kLateAssetSizes.begin(), kLateAssetSizes.end()}, [] {});
  const std::size_t count =
      std::min(catalog_.feed_count + catalog_.clip_count, kVisibleThumbnailCount);
  for (const std::size_t index : {0, 1}) {
    poll_catalog(index, 0s);
    load_thumbnails(index, count, 0s);
  }
}

void PageLoader::set_watching(bool is_watching) {
  if (std::exchange(is_watching_, is_watching) == is_watching || !has_rendered_) return;
  for (const std::size_t index : {0, 1}) poll_catalog(index, 0s);
}

void PageLoader::poll_catalog(std::size_t index, Duration delay) {
  const auto entry_count = static_cast<std::uint32_t>(
      index == 0 ? catalog_.feed_count : std::min(catalog_.clip_count, kReplayPageSize));
  queues_[index]->start_fetches(
      {kEmptyCatalogSize + entry_count * kCatalogEntrySize},
      [this, index] {
        poll_catalog(index, is_watching_ ? kWatchingPollPeriod : kBrowsingPollPeriod);
      },
      delay);
}

void PageLoader::load_thumbnails(std::size_t index, std::size_t count, Duration delay) {
  const std::size_t own_count = (count + 1 - index) / 2;
  if (own_count == 0) return;
  const auto refresh_feeds = [this, index, count] {
    load_thumbnails(index, std::min(count, catalog_.feed_count), kThumbnailRefreshPeriod);
  };
  queues_[kFirstThumbnailQueue + index]->start_fetches(std::vector(own_count, kThumbnailSize),
                                                       refresh_feeds, delay);
}

}  // namespace ridgecast::testbed
