#include "testbed/browser/pole_connection.hpp"

#include <utility>

#include "gateway/playout/page_messages.hpp"

namespace ridgecast::testbed {
namespace {

class ModelConnection final : public PoleConnection {
 public:
  ModelConnection(TcpHost& tcp, Scheduler& scheduler, std::size_t slice_size)
      : scheduler_(scheduler), slice_size_(slice_size), socket_(tcp.connect_to_pole()) {}

  void set_handlers(Handlers handlers) override {
    TcpHandlers tcp_handlers{.on_closed = std::move(handlers.on_closed)};
    tcp_handlers.on_message = [this,
                               on_message = std::move(handlers.on_message)](const Slices& slices) {
      on_message(decode_message(slices),
                 std::exchange(message_start_, std::nullopt).value_or(scheduler_.now()));
    };
    if (handlers.on_part) {
      tcp_handlers.on_progress = [this, on_part = std::move(handlers.on_part)] {
        if (record_progress()) on_part();
      };
    }
    socket_->set_handlers(std::move(tcp_handlers));
  }

  void send_message(const Message& message) override {
    socket_->write(encode_message(message, slice_size_));
  }

 private:
  /// Returns true if the header or a further part of a segment has arrived.
  bool record_progress() {
    const std::size_t part_count = socket_->get_partial_size() / gateway::kMaxPartSize;
    if (message_start_ && part_count == part_count_) return false;
    message_start_ = message_start_.value_or(scheduler_.now());
    part_count_ = part_count;
    return static_cast<MessageKind>(*socket_->get_partial_message().front().begin()) ==
           MessageKind::segment;
  }

  Scheduler& scheduler_;
  std::size_t slice_size_;
  std::unique_ptr<TcpSocket> socket_;
  std::optional<TimePoint> message_start_;
  std::size_t part_count_ = 0;
};

}  // namespace

std::unique_ptr<PoleConnection> open_model_connection(TcpHost& tcp, Scheduler& scheduler,
                                                      std::size_t slice_size) {
  return std::make_unique<ModelConnection>(tcp, scheduler, slice_size);
}

}  // namespace ridgecast::testbed
