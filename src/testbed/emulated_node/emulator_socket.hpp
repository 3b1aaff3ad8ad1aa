#pragma once

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "runtime/element_stream.hpp"
#include "testbed/emulated_node/protocol.hpp"

namespace ridgecast::testbed {

/// Tells the emulator on `socket` that this process is ready, and returns time 0 of the run.
inline TimePoint wait_for_run_start(StreamSocket& socket) {
  Bytes ready;
  write_record({RecordType::ready}, ready);
  boost::asio::write(socket, boost::asio::buffer(ready));
  std::array<std::uint8_t, sizeof(Duration::rep)> reply{};
  boost::asio::read(socket, boost::asio::buffer(reply));
  return TimePoint(Duration(ByteReader(reply).read_integer<Duration::rep>()));
}

}  // namespace ridgecast::testbed
