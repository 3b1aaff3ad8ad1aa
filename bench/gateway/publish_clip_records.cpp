// Fills a running pole's catalogue with clips that have no segments. measure_gateway.py runs it.

#include <fmt/format.h>

#include "control/client.hpp"
#include "control/key_files.hpp"

int main(int argument_count, char** arguments) {
  using namespace ridgecast;
  if (argument_count != 4) {
    fmt::print(stderr, "Usage: publish_clip_records CONTROL_SOCKET PUBLISHER_KEY COUNT\n");
    return 2;
  }
  control::Client client(arguments[1]);
  const Identity publisher = load_identity(arguments[2]);
  for (int number = 0; number < std::stoi(arguments[3]); ++number) {
    StreamDescription clip{.name = publisher.certificate->prefix,
                           .version = 1,
                           .title = fmt::format("Replay number {}", number),
                           .layer_kbps = {300, 450, 750, 1500},
                           .segment_count = 10,
                           .published_at = std::chrono::seconds(number)};
    clip.name.append_text(std::to_string(number));
    client.publish_record(get_or_throw(sign_stream(clip, publisher))->packet,
                          publisher.certificate->packet);
  }
}
