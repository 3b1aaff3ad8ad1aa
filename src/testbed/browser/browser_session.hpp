#pragma once

#include "testbed/browser/browser_connection.hpp"
#include "testbed/browser/copy_socket.hpp"
#include "testbed/browser/page_loader.hpp"
#include "testbed/browser/page_store.hpp"

namespace ridgecast::testbed {

/// One phone's open page.
struct Browser {
  Browser(HttpHost& phone, std::vector<std::uint32_t> playlist_kbps, PageCatalog catalog,
          TimePoint open_at)
      : host(phone),
        rendition_kbps(std::move(playlist_kbps)),
        loader(phone, pool, catalog, open_at) {}

  HttpHost& host;
  /// The rates in a `cdn` playlist; empty on Ridgecast's page.
  std::vector<std::uint32_t> rendition_kbps;
  ConnectionPool pool;
  PageLoader loader;
  BrowserConnection media_connection{host, pool};
  /// Resolves a name while `media_connection` is busy.
  BrowserConnection spare_connection{host, pool};
  PageStore store{rendition_kbps.empty() ? host.node.get_config().cache_bytes : 0};
  PageCopySocket copy_socket{host, store};
};

class BrowserObserver {
 public:
  virtual ~BrowserObserver() = default;
  /// As SessionObserver::on_segment_ready(). `response` has the layers, or one rendition.
  virtual void on_segment_loaded(const StreamPtr& stream, SegmentNumber number,
                                 const HttpResponse& response) = 0;
  /// The pole has no room for this viewer. The session retries.
  virtual void on_viewer_refused() = 0;
};

/// Requests segments as web/src/playback does: one at a time, with a bounded buffer.
class BrowserSession final : public Operation {
 public:
  BrowserSession(Browser& browser, ndn::Name name, BrowserObserver& observer);
  ~BrowserSession() override;

 private:
  void request_stream();
  void request_init_segment();
  void request_segment();
  void on_stream_response(const HttpResponse& response);
  void on_segment_response(const HttpResponse& response);
  void buffer_segment(const HttpResponse& response);
  void on_segment_timeout();
  void on_refusal(Duration retry_after);
  void report_fetch(const HttpResponse& response);
  Duration get_buffered_time() const { return std::max(buffer_end_, host_.now()) - host_.now(); }
  /// Returns true if `next_segment_` would play too far behind `live_position`.
  bool is_far_behind(Duration live_position) const;
  bool is_cdn() const { return !browser_.rendition_kbps.empty(); }

  Browser& browser_;
  HttpHost& host_;
  ndn::Name name_;
  BrowserObserver& observer_;
  StreamPtr stream_;
  std::unique_ptr<LayerPolicy> policy_;
  SegmentNumber next_segment_ = 0;
  TimePoint buffer_end_ = host_.now();
  /// When the live position was zero.
  TimePoint live_origin_;
  TimePoint requested_at_;
  bool has_init_segment_ = false;
  std::uint8_t requested_layer_count_ = 0;
  std::uint8_t received_layer_count_ = 0;
  Timer resolve_timer_;
  Timer request_timer_;
  Timer timeout_timer_;
};

}  // namespace ridgecast::testbed
