#include "testbed/emulator/frame_store.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMinStoredPayloadSize = 256;
/// An access point holds the frames of a dozing station for 10 s.
constexpr Duration kMinStorageTime = 11s;

}  // namespace

void FrameStore::store_payloads(const Port& sender, Submission& submission) {
  const bool can_be_altered = std::ranges::any_of(plan_.faults, [&](const PlannedFault& fault) {
    return fault.action == FaultAction::corrupt &&
           (fault.has_target(sender.node) || !fault.custodians_of.empty());
  });
  // The auditor reads the payloads on the uplink, and the names of plain packets.
  if (can_be_altered || sender.device.properties.is_point_to_point) return;
  for (ModelFrame& frame : submission.frames) {
    if (frame.contents->fragment.size() < kMinStoredPayloadSize || frame.is_management ||
        frame.kind.is_tcp() || (frame.is_traced && is_plain_frame(*frame.contents))) {
      continue;
    }
    const std::uint32_t key =
        sender.node << 8 | sender.face << 2 | static_cast<std::uint32_t>(frame.category);
    Queue& queue = queues_[key];
    // A paused radio keeps its queue for any time.
    for (; queue.frames.size() > 2 * sender.device.properties.queue_frames &&
           queue.frames.front().first < submission.time - kMinStorageTime;
         ++queue.first_serial) {
      queue.frames.pop_front();
    }
    std::array<std::uint8_t, 8> reference{};
    boost::endian::store_big_u32(reference.data(), key);
    boost::endian::store_big_u32(&reference[4], queue.first_serial + queue.frames.size());
    queue.frames.emplace_back(submission.time, *frame.contents);
    frame.contents->fragment = Buffer(reference);
  }
}

const Frame* FrameStore::find_frame(ByteSpan reference) const {
  ByteReader reader(reference);
  const Queue& queue = queues_.at(reader.read_integer<std::uint32_t>());
  const std::uint32_t index = reader.read_integer<std::uint32_t>() - queue.first_serial;
  return index < queue.frames.size() ? &queue.frames[index].second : nullptr;
}

}  // namespace ridgecast::testbed
