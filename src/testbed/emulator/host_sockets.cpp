#include "testbed/emulator/host_sockets.hpp"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <list>

#include "base/wire.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::testbed {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

/// Each host first encodes the footage, at its own speed.
constexpr Duration kMeetingTimeout = 10min;
constexpr Duration kConnectRetryDelay = 200ms;

tcp::endpoint resolve_host(boost::asio::io_context& io_context, const std::string& address) {
  const std::size_t separator = address.rfind(':');
  if (separator == std::string::npos)
    throw_invalid_input(R"(each address of --hosts must be HOST:PORT, not "{}")", address);
  error_code error;
  const auto results =
      tcp::resolver(io_context)
          .resolve(tcp::v4(), address.substr(0, separator), address.substr(separator + 1),
                   tcp::resolver::numeric_service, error);
  if (error) throw_invalid_input(R"(cannot resolve "{}" of --hosts: {})", address, error.message());
  return *results.begin();
}

/// Each host connects to those with lower indices. Both ends then send one greeting.
class HostMeeting {
 public:
  HostMeeting(const EmulatorOptions& options, const Digest& run_digest, Duration wall_clock_start)
      : options_(options),
        run_digest_(run_digest),
        result_{{options.host_addresses.size(), {-1, -1}}, wall_clock_start} {
    for (const std::string& address : options.host_addresses)
      endpoints_.push_back(resolve_host(io_context_, address));
    try {
      acceptor_ = {io_context_, endpoints_[options.host_index]};
    } catch (const boost::system::system_error& error) {
      throw_invalid_input("host {} cannot listen on {}: {}", options.host_index,
                          options.host_addresses[options.host_index], error.code().message());
    }
    accept_connection();
    for (std::size_t host = 0; host < options.host_index; ++host) {
      for (const auto purpose : {HostSockets::radios, HostSockets::pages})
        connect_socket(connections_.emplace_back(io_context_, purpose), host);
    }
  }

  HostSockets wait_for_hosts() {
    const auto deadline = std::chrono::steady_clock::now() + kMeetingTimeout;
    for (std::size_t host = 0; host < endpoints_.size(); ++host) {
      while (host != options_.host_index && std::ranges::min(result_.descriptors[host]) < 0) {
        if (io_context_.run_one_until(deadline) > 0) continue;
        throw Failure(ErrorCode::timeout,
                      fmt::format("host {} ({}) has not joined the run in {} s", host,
                                  options_.host_addresses[host], kMeetingTimeout / 1s));
      }
    }
    return result_;
  }

 private:
  static constexpr std::string_view kGreetingPrefix = "ridgecast emulate\n";
  static constexpr std::size_t kGreetingSize = kGreetingPrefix.size() + sizeof(Digest) + 13;

  struct Connection {
    Connection(boost::asio::io_context& io_context, HostSockets::Purpose own_purpose)
        : socket(io_context), retry_timer(io_context), purpose(own_purpose) {}

    tcp::socket socket;
    boost::asio::steady_timer retry_timer;
    /// The accepting end takes it from its peer's greeting.
    HostSockets::Purpose purpose;
    Bytes greeting = Bytes(kGreetingSize);
  };

  void accept_connection() {
    Connection& connection = connections_.emplace_back(io_context_, HostSockets::radios);
    acceptor_.async_accept(connection.socket, [this, &connection](const error_code& error) {
      if (!error) exchange_greetings(connection);
      accept_connection();
    });
  }

  void connect_socket(Connection& connection, std::size_t host) {
    connection.socket.async_connect(endpoints_[host], [=, this, &connection](error_code error) {
      if (!error) return exchange_greetings(connection);
      connection.socket.close(error);
      connection.retry_timer.expires_after(kConnectRetryDelay);
      connection.retry_timer.async_wait(
          [=, this, &connection](const error_code&) { connect_socket(connection, host); });
    });
  }

  void exchange_greetings(Connection& connection) {
    Bytes greeting;
    ByteWriter writer(greeting);
    writer.write_bytes(to_bytes(kGreetingPrefix));
    writer.write_bytes(run_digest_);
    writer.write_integer(static_cast<std::uint32_t>(options_.host_index));
    writer.write_integer(connection.purpose);
    writer.write_integer(result_.wall_clock_start.count());
    error_code write_error;
    boost::asio::write(connection.socket, boost::asio::buffer(greeting), write_error);
    async_read(connection.socket, boost::asio::buffer(connection.greeting),
               [this, &connection](const error_code& error, std::size_t) {
                 if (!error) handle_greeting(connection);
               });
  }

  void handle_greeting(Connection& connection) {
    ByteReader reader(connection.greeting);
    if (to_string_view(reader.read_bytes(kGreetingPrefix.size())) != kGreetingPrefix)
      return connection.socket.close();
    const bool is_same_run = std::ranges::equal(reader.read_bytes(sizeof(Digest)), run_digest_);
    const auto host = reader.read_integer<std::uint32_t>();
    const auto peer_purpose = reader.read_integer<HostSockets::Purpose>();
    if (!is_same_run) {
      throw_invalid_input("host {} has another scenario, seed or option than host {}", host,
                          options_.host_index);
    }
    int& descriptor = result_.descriptors.at(host).at(
        host < options_.host_index ? connection.purpose : peer_purpose);
    if (descriptor >= 0) throw_invalid_input("two hosts have --host-index {}", host);
    if (host == 0) result_.wall_clock_start = Duration(reader.read_integer<Duration::rep>());
    connection.socket.set_option(tcp::no_delay(true));
    descriptor = connection.socket.release();
  }

  const EmulatorOptions& options_;
  Digest run_digest_;
  HostSockets result_;
  boost::asio::io_context io_context_;
  std::vector<tcp::endpoint> endpoints_;
  tcp::acceptor acceptor_{io_context_};
  std::list<Connection> connections_;
};

}  // namespace

HostSockets connect_hosts(const EmulatorOptions& options, const Digest& run_digest,
                          Duration wall_clock_start) {
  return HostMeeting(options, run_digest, wall_clock_start).wait_for_hosts();
}

}  // namespace ridgecast::testbed
