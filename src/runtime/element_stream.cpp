#include "runtime/element_stream.hpp"

#include <spdlog/spdlog.h>

#include "base/wire.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kReadSize = 64 << 10;

}  // namespace

std::optional<std::uint64_t> peek_element_size(ByteSpan bytes) {
  ByteReader reader(bytes);
  reader.read_var_number();
  const auto value_size = std::min<std::uint64_t>(reader.read_var_number(), UINT32_MAX);
  if (!reader.is_valid()) return std::nullopt;
  return bytes.size() - reader.get_remaining().size() + value_size;
}

ElementStream::ElementStream(EventLoop& loop, StreamSocket socket, std::size_t max_element_size,
                             Handlers handlers)
    : loop_(loop),
      socket_(std::move(socket)),
      max_element_size_(max_element_size),
      handlers_(std::move(handlers)),
      write_timer_(loop.get_scheduler(), [this] { write_output(); }) {
  socket_.non_blocking(true);
  read_input();
}

Bytes& ElementStream::prepare_output() {
  if (output_.empty()) write_timer_.start_after(0s);
  return output_;
}

void ElementStream::read_input() {
  socket_.async_read_some(
      input_.prepare(kReadSize),
      loop_.bind_handler(lifetime_, std::bind_front(&ElementStream::on_input_read, this)));
}

void ElementStream::on_input_read(const boost::system::error_code& error, std::size_t size) {
  input_.commit(size);
  const bool is_malformed = !deliver_elements();
  if (is_malformed || error) {
    return std::exchange(handlers_.on_closed, {})(is_malformed);
  }
  read_input();
}

bool ElementStream::deliver_elements() {
  while (true) {
    const ByteSpan bytes(static_cast<const std::uint8_t*>(input_.data().data()), input_.size());
    const auto size = peek_element_size(bytes);
    if (size > max_element_size_) return false;
    if (!size || *size > bytes.size()) return true;
    try {
      handlers_.on_element(bytes.first(*size));
    } catch (const std::exception& error) {
      spdlog::warn("closing a connection whose message failed: {}", error.what());
      return false;
    }
    input_.consume(*size);
  }
}

void ElementStream::write_output() {
  boost::system::error_code error;
  sent_size_ += socket_.write_some(boost::asio::buffer(output_) + sent_size_, error);
  // on_input_read() reports a broken connection.
  if (error && error != boost::asio::error::would_block) sent_size_ = output_.size();
  if (sent_size_ >= get_unsent_size()) {
    output_.erase(output_.begin(), output_.begin() + std::exchange(sent_size_, 0));
  }
  if (output_.empty()) return;
  socket_.async_wait(
      StreamSocket::wait_write,
      loop_.bind_handler(lifetime_, [this](const boost::system::error_code&) { write_output(); }));
}

}  // namespace ridgecast
