#include "fleet/background_queue.hpp"

namespace ridgecast::fleet {

class BackgroundQueue::FaceQueue final : private TrafficSource {
 public:
  FaceQueue(Environment& environment, Face& face) : environment_(environment), face_(face) {
    face.add_source(*this);
  }
  ~FaceQueue() override { face_.remove_source(*this); }

  void push_packet(LinkAddress destination, Buffer packet) {
    const TimePoint expiry = environment_.now() + kRequestTimeout;
    if (!queue_.push_frame(destination, {.fragment = std::move(packet)}, expiry))
      environment_.counters.increment("drop.fleet_queue_full");
    face_.schedule_poll();
  }

 private:
  static constexpr std::size_t kMaxQueueBytes = 512 << 10;

  std::optional<Priority> select_batch() override {
    while (!queue_.empty() && queue_.front().expiry <= environment_.now()) queue_.pop_frame();
    if (queue_.empty()) return std::nullopt;
    const TimePoint pause_end = face_.get_pause().get_end();
    if (pause_end <= environment_.now()) return Priority::background;
    face_.schedule_poll(pause_end);
    return std::nullopt;
  }

  void send_batch(std::size_t max_frame_count) override {
    const LinkAddress destination = queue_.front().destination;
    while (max_frame_count-- > 0 && !queue_.empty() && queue_.front().destination == destination)
      face_.transmit_frame(destination, queue_.pop_frame().frame);
  }

  Environment& environment_;
  Face& face_;
  FrameQueue queue_{kMaxQueueBytes};
};

BackgroundQueue::BackgroundQueue(Environment& environment, LinkLayer& link) {
  for (std::size_t face = 0; face < link.get_face_count(); ++face)
    queues_.push_back(std::make_unique<FaceQueue>(environment, link.get_face(face)));
}

BackgroundQueue::~BackgroundQueue() = default;

void BackgroundQueue::send_packet(Neighbor destination, Buffer packet) {
  queues_[destination.face]->push_packet(destination.address, std::move(packet));
}

}  // namespace ridgecast::fleet
