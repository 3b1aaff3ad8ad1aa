#include "testbed/emulated_node/protocol.hpp"

#include "testbed/history/json.hpp"

namespace ridgecast {

BOOST_DESCRIBE_STRUCT(LinkProperties, (),
                      (is_backbone, is_access, is_point_to_point, has_access_categories,
                       rts_threshold, channel_id, unicast_mbps, broadcast_mbps, aggregation_frames,
                       queue_frames, mtu))

namespace testbed {

BOOST_DESCRIBE_STRUCT(DeviceSettings, (),
                      (properties, has_transmit_status, dtim_period, is_wireless, is_access_point,
                       associated_pole))
BOOST_DESCRIBE_STRUCT(EmulationSettings, (),
                      (strategy, devices, workload, cache_bytes, custody_bytes, pending_limit,
                       fault_socket, multicast_releases_path))

namespace {

/// Appends an element whose value `write_value` appends. Its length always takes the 5-byte form,
/// so that it can be filled in afterwards.
void write_element(RecordType type, Bytes& output, const auto& write_value) {
  ByteWriter writer(output);
  writer.write_integer(type);
  writer.write_var_number(UINT32_MAX);
  const std::size_t value_offset = output.size();
  write_value(writer);
  boost::endian::store_big_u32(&output[value_offset - sizeof(std::uint32_t)],
                               output.size() - value_offset);
}

Duration read_duration(ByteReader& reader) {
  return Duration(reader.read_integer<Duration::rep>());
}

DrainedFrames read_drained_frames(ByteReader& reader) {
  DrainedFrames drained;
  drained.count = reader.read_var_number();
  for (std::uint32_t& size : drained.buffer_bytes) size = reader.read_var_number();
  for (std::uint16_t& count : drained.tcp_counts) count = reader.read_var_number();
  return drained;
}

}  // namespace

std::string encode_settings(const EmulationSettings& settings) { return encode_json(settings); }

EmulationSettings decode_settings(std::string_view text) {
  auto settings = decode_json<EmulationSettings>(text);
  for (DeviceSettings& device : settings.devices) {
    device.properties.local_address = to_link_address(settings.workload.node);
  }
  return settings;
}

void write_record(const Record& record, Bytes& output) {
  ByteWriter(output).write_element(static_cast<std::uint64_t>(record.type), record.body);
}

Record read_record(ByteSpan element) {
  const auto [type, body] = ByteReader(element).read_element();
  return {static_cast<RecordType>(type), body};
}

void write_notification(const Notification& notification, Bytes& output) {
  write_element(RecordType::notification, output, [&](ByteWriter<>& writer) {
    writer.write_integer(notification.time.count());
    writer.write_integer(notification.face);
    writer.write_integer(notification.type);
    writer.write_integer(notification.sender);
    writer.write_var_number(notification.addressee);
    writer.write_var_number(notification.drained.count);
    for (const std::uint32_t size : notification.drained.buffer_bytes)
      writer.write_var_number(size);
    for (const std::uint16_t count : notification.drained.tcp_counts)
      writer.write_var_number(count);
    if (!notification.frames) return;
    notification.visit_frames([&](const ModelFrame& frame) {
      if (frame.kind.is_tcp() && frame.is_altered) return;
      const RecordType type = frame.kind.is_tcp() ? RecordType::tcp_frame : RecordType::frame;
      write_element(type, output, [&](ByteWriter<>&) {
        frame.is_altered ? writer.write_bytes(frame.contents->fragment)
                         : encode_frame(*frame.contents, output);
      });
    });
  });
}

NotificationRecord read_notification(ByteSpan body) {
  ByteReader reader(body);
  return {{.time = read_duration(reader),
           .face = reader.read_integer<FaceId>(),
           .type = reader.read_integer<Notification::Type>(),
           .sender = reader.read_integer<NodeIndex>(),
           .addressee = static_cast<NodeIndex>(reader.read_var_number()),
           .drained = read_drained_frames(reader)},
          reader.get_remaining()};
}

void write_statistics(const Port& port, Bytes& output) {
  write_element(RecordType::statistics, output, [&](ByteWriter<>& writer) {
    writer.write_integer(port.face);
    writer.write_integer(port.statistics.sampled_at.time_since_epoch().count());
    writer.write_integer(port.statistics.busy_time.count());
    for (const LinkStatistics::Station& station : port.statistics.stations) {
      writer.write_integer(station.address);
      writer.write_var_number(station.attempt_count);
      writer.write_var_number(station.failure_count);
      writer.write_integer(std::bit_cast<std::uint64_t>(station.link_mbps));
    }
  });
}

std::pair<FaceId, LinkStatistics> read_statistics(ByteSpan body) {
  ByteReader reader(body);
  const auto face = reader.read_integer<FaceId>();
  LinkStatistics statistics{TimePoint(read_duration(reader)), read_duration(reader)};
  while (reader.has_more()) {
    statistics.stations.push_back({reader.read_integer<LinkAddress>(), reader.read_var_number(),
                                   reader.read_var_number(),
                                   std::bit_cast<double>(reader.read_integer<std::uint64_t>())});
  }
  return {face, std::move(statistics)};
}

void write_frame(const FrameRecord& record, Bytes& output) {
  write_element(RecordType::frame, output, [&](ByteWriter<>& writer) {
    writer.write_integer(record.time.count());
    writer.write_integer(record.face);
    writer.write_integer(record.destination);
    writer.write_integer(record.category);
    encode_frame(record.frame, output);
  });
}

FrameRecord read_frame(ByteSpan body) {
  ByteReader reader(body);
  return {read_duration(reader), reader.read_integer<FaceId>(), reader.read_integer<NodeIndex>(),
          reader.read_integer<AccessCategory>(), decode_frame(reader.get_remaining()).value()};
}

}  // namespace testbed
}  // namespace ridgecast
