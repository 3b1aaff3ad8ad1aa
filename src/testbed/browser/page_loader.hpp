#pragma once

#include "testbed/browser/browser_connection.hpp"

namespace ridgecast::testbed {

/// What the page lists.
struct PageCatalog {
  std::size_t feed_count = 0;
  std::size_t clip_count = 0;
};

/// Makes the page's requests other than those for video: its files, the catalogues and thumbnails.
class PageLoader {
 public:
  PageLoader(HttpHost& host, ConnectionPool& pool, PageCatalog catalog, TimePoint open_at);

  bool has_rendered() const { return has_rendered_; }
  /// A change polls both catalogues at once, and changes their period.
  void set_watching(bool is_watching);
  /// After a refusal, the catalogues and thumbnails wait until `time`.
  void suspend_until(TimePoint time) { suspended_until_ = time; }

 private:
  /// Fetches files one after another, each until it succeeds.
  struct FetchQueue {
    explicit FetchQueue(PageLoader& loader);
    void start_fetches(std::vector<std::uint32_t> file_sizes, std::function<void()> on_finished,
                       Duration delay = {});
    void send_request();
    void on_response(const HttpResponse& response);

    PageLoader& owner;
    std::vector<std::uint32_t> sizes;
    std::function<void()> on_done;
    BrowserConnection connection;
    Timer timer;
  };

  void load_assets();
  void render_page();
  void poll_catalog(std::size_t index, Duration delay);
  void load_thumbnails(std::size_t index, std::size_t count, Duration delay);

  HttpHost& host_;
  ConnectionPool& pool_;
  PageCatalog catalog_;
  /// A browser opens six connections to a host.
  std::vector<std::unique_ptr<FetchQueue>> queues_;
  std::size_t pending_asset_count_ = 0;
  bool has_rendered_ = false;
  bool is_watching_ = false;
  TimePoint suspended_until_;
};

}  // namespace ridgecast::testbed
