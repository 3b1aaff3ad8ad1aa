#include "runtime/wireless_monitor.hpp"

#include <linux/nl80211.h>

#include <boost/asio/post.hpp>

namespace ridgecast {
namespace {

constexpr Duration kSampleInterval = 100ms;
/// The wiphy dump that holds the RTS threshold has about a hundred messages.
constexpr unsigned kSamplesPerWiphyDump = 50;

}  // namespace

WirelessMonitor::WirelessMonitor(EventLoop& loop, Handlers handlers)
    : loop_(loop),
      handlers_(std::move(handlers)),
      sample_timer_(loop.get_scheduler(), [this] { request_sample(); }) {}

void WirelessMonitor::watch_interface(unsigned interface_index) {
  watch_ = std::make_unique<Watch>();
  watch_->interface_index = interface_index;
  watch_->sample_socket = std::make_shared<Nl80211Socket>(interface_index);
  sample_timer_.start_after(0s);
}

void WirelessMonitor::request_sample() {
  const auto handler = loop_.bind_handler(
      watch_->lifetime,
      std::bind_front(&WirelessMonitor::handle_sample, this, loop_.get_scheduler().now()));
  const bool is_wiphy_due = watch_->sample_count++ % kSamplesPerWiphyDump == 0;
  boost::asio::post(thread_, [this, socket = watch_->sample_socket, is_wiphy_due, handler] {
    WirelessSample sample = socket->read_sample(is_wiphy_due);
    sample.sampled_at = EventLoop::read_clock();
    boost::asio::post(loop_.get_io_context(), std::bind_front(handler, std::move(sample)));
  });
}

void WirelessMonitor::handle_sample(TimePoint requested_at, WirelessSample sample) {
  if (sample.is_wireless && !watch_->event_socket) {
    const int descriptor = watch_->event_socket.emplace(watch_->interface_index)
                               .subscribe_to_group(NL80211_MULTICAST_GROUP_MLME);
    if (const int copy = dup(descriptor); copy >= 0) {
      watch_->event_descriptor.emplace(loop_.get_io_context(), copy);
      wait_for_association();
    }
  }
  if (watch_->event_socket) sample_timer_.start_at(requested_at + kSampleInterval);
  handlers_.on_sample(std::move(sample));
}

void WirelessMonitor::wait_for_association() {
  watch_->event_descriptor->async_wait(
      boost::asio::posix::stream_descriptor::wait_read,
      loop_.bind_handler(watch_->lifetime, [this](const boost::system::error_code&) {
        if (watch_->event_socket->read_association_events()) handlers_.on_association_changed();
        wait_for_association();
      }));
}

}  // namespace ridgecast
