#include "testbed/browser/page_loader.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kVisibleThumbnailCount = 6;
constexpr Duration kRequestTimeout = 12s;
/// An attendee reloads a page that has failed after this long, and the page a thumbnail.
constexpr Duration kRetryDelay = 2s;

}  // namespace

PageLoader::PageLoader(HttpHost& host, TimePoint open_at, std::function<void()> on_loaded)
    : host_(host),
      on_loaded_(std::move(on_loaded)),
      timer_(host.get_scheduler(), [this] { request_ ? retry_request() : send_request(); }) {
  timer_.start_at(std::max(open_at, host.now()));
}

void PageLoader::set_catalog(std::vector<std::string> ids) {
  ids.resize(std::min(ids.size(), kVisibleThumbnailCount));
  visible_ids_ = std::move(ids);
  if (!timer_.is_running()) send_request();
}

void PageLoader::set_watching(bool is_watching) {
  is_watching_ = is_watching;
  if (on_loaded_) return;
  socket_.reset();
  request_.reset();
  timer_.start_after(0s);
}

void PageLoader::send_request() {
  const auto missing_id = std::ranges::find_if(visible_ids_, [&](const std::string& id) {
    return std::ranges::count(loaded_ids_, id) == 0;
  });
  if (!on_loaded_ && (is_watching_ || missing_id == visible_ids_.end())) return;
  request_ = on_loaded_ ? Message{MessageKind::document_request}
                        : Message{MessageKind::thumbnail_request, *missing_id};
  if (!socket_) socket_ = host_.connect_to_pole();
  socket_->set_handlers(
      {.on_message = [this](const Message& response, TimePoint) { on_response(response); },
       .on_closed = [this] { retry_request(); }});
  socket_->send_message(*request_);
  timer_.start_after(kRequestTimeout);
}

void PageLoader::on_response(const Message& response) {
  const Message request = *std::exchange(request_, std::nullopt);
  timer_.start_after(response.body.parts.empty() ? kRetryDelay : 0s);
  if (on_loaded_) {
    // The gateway closes the connection of the document.
    socket_.reset();
    return std::exchange(on_loaded_, {})();
  }
  if (!response.body.parts.empty()) loaded_ids_.push_back(request.text);
}

void PageLoader::retry_request() {
  socket_.reset();
  if (std::exchange(request_, std::nullopt)) timer_.start_after(kRetryDelay);
}

}  // namespace ridgecast::testbed
