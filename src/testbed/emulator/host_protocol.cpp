#include "testbed/emulator/host_protocol.hpp"

namespace ridgecast::testbed {
namespace {

enum class FrameForm : std::uint8_t { node_frame, tcp_frame, altered, stored };

void write_sized_bytes(ByteSpan bytes, ByteWriter<>& writer) {
  writer.write_var_number(bytes.size());
  writer.write_bytes(bytes);
}

ByteSpan read_sized_bytes(ByteReader& reader) {
  return reader.read_bytes(reader.read_var_number());
}

void write_contents(const Frame& frame, ByteWriter<>& writer) {
  write_sized_bytes(frame.get_fields(), writer);
  write_sized_bytes(frame.fragment, writer);
}

std::unique_ptr<Frame> read_contents(ByteReader& reader) {
  const ByteSpan fields = read_sized_bytes(reader);
  return std::make_unique<Frame>(
      Frame{{fields.begin(), fields.end()}, Buffer(read_sized_bytes(reader))});
}

}  // namespace

void write_submission(const Submission& submission, Bytes& output) {
  write_host_record(HostRecordType::submission, output, [&](ByteWriter<>& writer) {
    writer.write_integer(submission.time.count());
    writer.write_integer(submission.node);
    writer.write_integer(submission.face);
    for (const ModelFrame& frame : submission.frames) {
      writer.write_integer(frame.destination);
      writer.write_var_number(frame.wire_size);
      writer.write_integer(frame.kind.traffic_class);
      writer.write_integer(frame.kind.layer);
      writer.write_integer(frame.kind.first_message);
      writer.write_integer(frame.category);
      writer.write_var_number(frame.is_traced ? 1 : 0);
      writer.write_var_number(frame.is_management ? 1 : 0);
      writer.write_integer(frame.socket);
      write_contents(*frame.contents, writer);
    }
  });
}

Submission read_submission(ByteSpan body) {
  ByteReader reader(body);
  Submission submission{Duration(reader.read_integer<Duration::rep>()),
                        reader.read_integer<NodeIndex>(), reader.read_integer<FaceId>()};
  while (reader.has_more()) {
    ModelFrame& frame = submission.frames.emplace_back();
    frame.destination = reader.read_integer<NodeIndex>();
    frame.wire_size = reader.read_var_number();
    frame.kind = {reader.read_integer<TrafficClass>(), reader.read_integer<std::uint8_t>(),
                  reader.read_integer<MessageType>()};
    frame.category = reader.read_integer<AccessCategory>();
    frame.is_traced = reader.read_var_number() != 0;
    frame.is_management = reader.read_var_number() != 0;
    frame.socket = reader.read_integer<SocketIndex>();
    frame.contents = read_contents(reader);
  }
  return submission;
}

void write_host_notification(const Notification& notification, Bytes& output) {
  write_host_record(HostRecordType::notification, output, [&](ByteWriter<>& writer) {
    writer.write_integer(notification.node);
    write_notification_header(notification, writer);
    if (!notification.frames) return;
    notification.visit_frames([&](const ModelFrame& frame) {
      if (has_stored_payload(frame)) {
        writer.write_integer(FrameForm::stored);
        return write_sized_bytes(frame.contents->fragment, writer);
      }
      if (frame.kind.is_tcp() && frame.is_altered) return;
      const FrameForm form = frame.kind.is_tcp() ? FrameForm::tcp_frame : FrameForm::node_frame;
      writer.write_integer(frame.is_altered ? FrameForm::altered : form);
      write_contents(*frame.contents, writer);
    });
  });
}

Notification read_host_notification(ByteSpan body,
                                    const std::function<const Frame*(ByteSpan)>& find_frame) {
  ByteReader head_reader(body);
  const auto node = head_reader.read_integer<NodeIndex>();
  auto [notification, frame_bytes] = read_notification(head_reader.get_remaining());
  notification.node = node;
  if (frame_bytes.empty()) return notification;
  FrameBatch frames;
  for (ByteReader reader(frame_bytes); reader.has_more();) {
    const auto form = reader.read_integer<FrameForm>();
    ModelFrame frame{.is_altered = form == FrameForm::altered};
    if (form == FrameForm::tcp_frame) frame.kind.first_message = MessageType::gateway_data;
    if (form != FrameForm::stored) {
      frame.contents = read_contents(reader);
    } else if (const Frame* stored = find_frame(read_sized_bytes(reader))) {
      frame.contents = std::make_unique<Frame>(*stored);
    }
    if (frame.contents) frames.push_back(std::move(frame));
  }
  if (notification.type == Notification::Type::frames_captured && !frames.empty())
    notification.captured_mask = ~std::uint64_t{0} >> (kMaxCaptureBatch - frames.size());
  notification.frames = std::make_shared<FrameBatch>(std::move(frames));
  return notification;
}

void write_process_bytes(ProcessIndex index, ByteSpan bytes, Bytes& output) {
  write_host_record(HostRecordType::process_bytes, output, [&](ByteWriter<>& writer) {
    writer.write_integer(index);
    writer.write_bytes(bytes);
  });
}

std::pair<ProcessIndex, Bytes> read_process_bytes(ByteSpan body) {
  ByteReader reader(body);
  const auto index = reader.read_integer<ProcessIndex>();
  return {index, {reader.get_remaining().begin(), reader.get_remaining().end()}};
}

}  // namespace ridgecast::testbed
