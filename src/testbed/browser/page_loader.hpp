#pragma once

#include "testbed/browser/http_host.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// Makes a page's HTTP requests, one at a time: its document, and the thumbnails that are in view.
class PageLoader {
 public:
  /// `on_loaded` runs once, when the document has arrived.
  PageLoader(HttpHost& host, TimePoint open_at, std::function<void()> on_loaded);

  /// `ids` are those of the catalogue's streams, in the order of its cards.
  void set_catalog(std::vector<std::string> ids);
  /// A page that is watching loads no thumbnail.
  void set_watching(bool is_watching);

 private:
  void send_request();
  void on_response(const Message& response);
  void retry_request();

  HttpHost& host_;
  /// Empty once the document has arrived.
  std::function<void()> on_loaded_;
  std::vector<std::string> visible_ids_;
  std::vector<std::string> loaded_ids_;
  /// Absent unless a request is outstanding.
  std::optional<Message> request_;
  bool is_watching_ = false;
  std::unique_ptr<PoleConnection> socket_;
  Timer timer_;
};

}  // namespace ridgecast::testbed
