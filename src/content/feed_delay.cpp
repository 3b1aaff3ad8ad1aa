#include "content/feed_delay.hpp"

#include <fmt/format.h>

namespace ridgecast {
namespace {

std::string_view describe_cause(DelayCause cause) {
  switch (cause) {
    case DelayCause::source:
      return "its source delivers slower than real time. Check the sender's link, load and frame "
             "rate";
    case DelayCause::track:
      return "one track arrives behind the other. Check the sender's audio input and interleaving";
    case DelayCause::encoder:
      return "the encoder is slower than real time. Free the publisher's CPU, or use --preset "
             "light";
    case DelayCause::daemon:
      return "the daemon accepted its segments late. Check the publisher's daemon and disk";
  }
  return "the cause is unknown";
}

}  // namespace

std::string describe_late_feed(const FeedDelay& delay) {
  return fmt::format("{:.1f} s late: {}.", to_seconds(delay.duration), describe_cause(delay.cause));
}

}  // namespace ridgecast
