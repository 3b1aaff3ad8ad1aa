// A load generator for any NDN forwarder's Unix socket.
//   forwarding_load fetch SOCKET PACKETS_FILE PART_COUNT PART_INDEX
//     Fetches each packet of one of the file's equal parts with one Interest, and compares the
//     reply with it. Prints the packet count and the seconds that it took.
//   forwarding_load shuffle SOCKET PACKETS_FILE PART_COUNT PART_INDEX
//     The same, with the file's packets in a fixed random order.
//   forwarding_load pend SOCKET PREFIX COUNT
//     Sends COUNT Interests under PREFIX, prints how many bytes came back, and waits to be killed.

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/write.hpp>
#include <fstream>
#include <iostream>
#include <random>
#include <thread>

#include "ndn/interest.hpp"
#include "runtime/element_stream.hpp"
#include "runtime/failure.hpp"
#include "runtime/system_random.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kWindowSize = 64;
constexpr auto kRetransmissionTimeout = 1000ms;

std::vector<ndn::Data> read_packets(const char* path) {
  std::ifstream file(path);
  const Bytes bytes(std::istreambuf_iterator<char>(file), {});
  std::vector<ndn::Data> packets;
  for (ByteReader reader(bytes); reader.has_more();) {
    const Buffer packet(reader.read_bytes(peek_element_size(reader.get_remaining()).value()));
    packets.push_back(ndn::decode_data(packet).value());
  }
  return packets;
}

class Fetcher {
 public:
  Fetcher(EventLoop& loop, StreamSocket socket)
      : loop_(loop),
        stream_(loop, std::move(socket), kMaxStreamFrameSize,
                {std::bind_front(&Fetcher::on_reply, this),
                 [](bool) { throw std::runtime_error("the forwarder closed the connection"); }}) {}

  void fetch_packets(std::span<const ndn::Data> packets) {
    unrequested_ = packets;
    loop_.call_node([this] { fill_window(); });
    while (!outstanding_.empty()) loop_.get_io_context().run_one();
  }

 private:
  void fill_window() {
    for (; !unrequested_.empty() && outstanding_.size() < kWindowSize;
         unrequested_ = unrequested_.subspan(1)) {
      const ndn::Data& data = unrequested_.front();
      outstanding_.try_emplace(to_string_view(data.packet), loop_.get_scheduler(),
                               [this, &data] { send_interest(data); });
      send_interest(data);
    }
  }

  void send_interest(const ndn::Data& data) {
    ByteWriter(stream_.prepare_output())
        .write_bytes(ndn::encode_interest({.name = data.name, .nonce = random_.draw_bits()}));
    outstanding_.at(to_string_view(data.packet)).start_after(kRetransmissionTimeout);
  }

  void on_reply(ByteSpan wire) {
    outstanding_.erase(to_string_view(decode_frame(wire).value().fragment));
    fill_window();
  }

  EventLoop& loop_;
  ElementStream stream_;
  SystemRandom random_;
  std::span<const ndn::Data> unrequested_;
  /// Keyed by the whole expected packet, so only an identical reply ends a request.
  std::unordered_map<std::string_view, Timer> outstanding_;
};

void fetch_part(Fetcher&& fetcher, std::span<const ndn::Data> packets, std::size_t part_count,
                std::size_t part_index) {
  const std::size_t part_size = packets.size() / part_count;
  const TimePoint start_time = EventLoop::read_clock();
  fetcher.fetch_packets(packets.subspan(part_index * part_size, part_size));
  std::cout << part_size << ' ' << to_seconds(EventLoop::read_clock() - start_time) << '\n';
}

void hold_interests(StreamSocket socket, const ndn::Name& prefix, std::uint32_t count) {
  for (std::uint32_t index = 0; index < count; ++index) {
    const Buffer packet = ndn::encode_interest(
        {.name = ndn::Name(prefix).append_number(ndn::component_type::kSegment, index),
         .nonce = index,
         .lifetime = 10s});
    boost::asio::write(socket, boost::asio::buffer(packet.data(), packet.size()));
  }
  std::this_thread::sleep_for(500ms);
  std::cout << socket.available() << std::endl;
  pause();
}

}  // namespace
}  // namespace ridgecast

int main(int argc, char** argv) {
  using namespace ridgecast;
  const std::string_view mode = argc > 1 ? argv[1] : "";
  const bool is_fetch = mode == "fetch" || mode == "shuffle";
  if (argc != (is_fetch ? 6 : 5)) return kExitBadInput;
  EventLoop loop;
  StreamSocket socket(loop.get_io_context());
  socket.connect(boost::asio::local::stream_protocol::endpoint(argv[2]));
  const auto count = std::stoul(argv[4]);
  if (is_fetch) {
    std::vector<ndn::Data> packets = read_packets(argv[3]);
    if (mode == "shuffle") std::ranges::shuffle(packets, std::mt19937(packets.size()));
    fetch_part(Fetcher(loop, std::move(socket)), packets, count, std::stoul(argv[5]));
  } else {
    hold_interests(std::move(socket), get_or_throw(ndn::Name::parse_uri(argv[3])), count);
  }
}
