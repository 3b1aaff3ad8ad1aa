#include "link/fragmentation.hpp"

#include "ndn/lp.hpp"
#include "ndn/tlv.hpp"

namespace ridgecast {
namespace {

/// LpPacket and Fragment headers, Sequence, FragIndex, FragCount and an empty message.
constexpr std::size_t kPieceOverhead = 4 + 4 + 10 + 3 + 3 + 5;
constexpr std::size_t kMinPieceSize = 48;
constexpr std::size_t kMaxFrameSize = kMaxPacketSize + 64;
constexpr std::size_t kMaxPieceCount = kMaxFrameSize / kMinPieceSize + 1;

struct PieceHeader {
  std::uint64_t sequence = 0;
  std::uint64_t index = 0;
  std::uint64_t count = 1;
};

/// Reads the fragmentation fields of `frame`, and copies its other fields to `remainder`, if given.
PieceHeader read_piece_header(const Frame& frame, Frame* remainder = nullptr) {
  PieceHeader header;
  ByteReader reader(frame.get_fields());
  while (reader.has_more()) {
    const auto [type, value] = reader.read_element();
    if (type == ndn::lp::kSequence) {
      header.sequence = ndn::decode_number(value).value_or(0);
    } else if (type == ndn::lp::kFragIndex) {
      header.index = ndn::decode_number(value).value_or(kMaxPieceCount);
    } else if (type == ndn::lp::kFragCount) {
      header.count = ndn::decode_number(value).value_or(0);
    } else if (remainder != nullptr) {
      ByteWriter(remainder->fields).write_element(type, value);
    }
  }
  return header;
}

void write_piece_header(Frame& frame, const PieceHeader& header) {
  ByteWriter writer(frame.fields);
  writer.write_var_number(ndn::lp::kSequence);
  writer.write_var_number(sizeof(header.sequence));
  writer.write_integer(header.sequence);
  writer.write_element(ndn::lp::kFragIndex, std::array{static_cast<std::uint8_t>(header.index)});
  writer.write_element(ndn::lp::kFragCount, std::array{static_cast<std::uint8_t>(header.count)});
}

}  // namespace

std::vector<Frame> split_frame(const Frame& frame, std::size_t mtu, std::uint64_t& next_sequence) {
  const std::optional<MessageType> message_type = find_first_message_type(frame);
  Bytes encoded;
  if (message_type) encode_frame(frame, encoded);
  const ByteSpan payload = message_type ? ByteSpan(encoded) : ByteSpan(frame.fragment);
  const std::size_t overhead = kPieceOverhead + (message_type ? 0 : frame.fields.size());
  const std::size_t piece_size = std::max(mtu, overhead + kMinPieceSize) - overhead;

  std::vector<Frame> pieces((payload.size() + piece_size - 1) / piece_size);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    Frame& piece = pieces[index];
    write_piece_header(piece, {next_sequence++, index, pieces.size()});
    if (message_type) {
      piece.add_message(*message_type, {});
    } else if (index == 0) {
      piece.fields.insert(piece.fields.end(), frame.fields.begin(), frame.fields.end());
    }
    const ByteSpan rest = payload.subspan(index * piece_size);
    piece.fragment = Buffer(rest.first(std::min(rest.size(), piece_size)));
  }
  return pieces;
}

bool is_frame_piece(const Frame& frame) {
  // NDNLPv2 orders fields by type, and Sequence has the lowest.
  return !frame.fields.empty() && frame.fields[0] == ndn::lp::kSequence &&
         read_piece_header(frame).count != 1;
}

std::optional<Frame> Reassembler::add_piece(LinkAddress sender, const Frame& piece) {
  Frame remainder;
  const PieceHeader header = read_piece_header(piece, &remainder);
  if (header.index >= header.count || header.count > kMaxPieceCount) return std::nullopt;

  const std::uint64_t first_sequence = header.sequence - header.index;
  auto partial = std::ranges::find_if(partial_frames_, [&](const PartialFrame& candidate) {
    return candidate.sender == sender && candidate.first_sequence == first_sequence &&
           candidate.pieces.size() == header.count;
  });
  if (partial == partial_frames_.end()) {
    if (partial_frames_.size() == kMaxPartialFrames) partial_frames_.pop_front();
    partial = partial_frames_.insert(partial,
                                     {sender, first_sequence, std::vector<Buffer>(header.count)});
  }
  Buffer& slot = partial->pieces[header.index];
  if (!slot.empty() || partial->size + piece.fragment.size() > kMaxFrameSize) return std::nullopt;
  slot = piece.fragment;
  partial->size += slot.size();
  if (header.index == 0) partial->frame = std::move(remainder);
  if (std::ranges::any_of(partial->pieces, &Buffer::empty)) return std::nullopt;

  Bytes payload;
  for (const Buffer& part : partial->pieces) ByteWriter(payload).write_bytes(part);
  Frame frame = std::move(partial->frame);
  partial_frames_.erase(partial);
  if (!is_plain_frame(frame)) return decode_frame(payload);
  frame.fragment = Buffer(payload);
  return frame;
}

}  // namespace ridgecast
