#include "gateway/playout/announcing_link.hpp"

#include <utility>

#include "cell/response_queue.hpp"

namespace ridgecast::gateway {

AnnouncingLink::AnnouncingLink(PageLink& link, Scheduler& scheduler, ResponseQueue* queue)
    : link_(link), scheduler_(scheduler), queue_(queue), priority_timer_(scheduler, [this] {
        if (has_pending_message()) add_queue_entry(/*is_urgent=*/true);
      }) {}

void AnnouncingLink::queue_announcements(std::shared_ptr<const std::string> message,
                                         Duration max_delay) {
  if (std::exchange(pending_message_, std::move(message)) || pending_offer_) return;
  schedule_flush(max_delay);
}

void AnnouncingLink::queue_offer(std::shared_ptr<const std::string> message, Duration max_delay) {
  if (std::exchange(pending_offer_, std::move(message)) || pending_message_) return;
  schedule_flush(max_delay);
}

void AnnouncingLink::schedule_flush(Duration max_delay) {
  if (queue_ == nullptr) return flush_announcements();
  priority_timer_.start_after(max_delay);
  add_queue_entry(/*is_urgent=*/false);
}

void AnnouncingLink::add_queue_entry(bool is_urgent) {
  const auto write_message = [this](AccessCategory) { write_pending_messages(); };
  // A segment in flight on this connection already counts in the window.
  const auto get_outstanding_bytes = [this] {
    return std::min<std::size_t>(link_.get_outstanding_bytes(), 1);
  };
  queue_entry_ = queue_->add_response({.deadline = scheduler_.now() + kThumbnailDelay,
                                       .write_response = write_message,
                                       .get_outstanding_bytes = get_outstanding_bytes,
                                       .is_urgent_message = is_urgent});
}

void AnnouncingLink::flush_announcements() {
  if (!has_pending_message()) return;
  queue_entry_.reset();
  write_pending_messages();
}

void AnnouncingLink::write_pending_messages() {
  if (pending_message_) link_.send_announcements(*std::exchange(pending_message_, nullptr));
  if (pending_offer_) link_.send_text(*std::exchange(pending_offer_, nullptr));
}

void AnnouncingLink::send_text(const std::string& text) {
  flush_announcements();
  link_.send_text(text);
}

Result<> AnnouncingLink::send_init_segment(const StreamPtr& stream, bool is_sound_only) {
  flush_announcements();
  return link_.send_init_segment(stream, is_sound_only);
}

Result<SegmentMessage> AnnouncingLink::send_segment(SegmentMessage header,
                                                    const PlayerResponse& response,
                                                    bool is_sound_only) {
  flush_announcements();
  return link_.send_segment(header, response, is_sound_only);
}

}  // namespace ridgecast::gateway
