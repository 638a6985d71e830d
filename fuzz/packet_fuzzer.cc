// Parses, reassembles, answers, translates and fragments a sequence of packets.

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "nat/translator.h"
#include "packet/fragmenter.h"
#include "packet/reassembler.h"
#include "packet/responses.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::fuzz {
namespace {

using packet::HasValidChecksums;
using packet::PacketKind;
using packet::PacketView;
using packet::ParsePacket;

void CheckResponses(const PacketView& view) {
  const auto check_response = [](Bytes bytes) {
    SHARDNAT_CHECK(bytes.empty() ||
                   (HasValidChecksums(bytes) && ParsePacket(bytes).kind != PacketKind::kMalformed));
  };
  packet::ResponseBuffer buffer;
  check_response(BuildTcpReset(view, buffer));
  check_response(BuildIcmpError(view, packet::IcmpError::kTtlExceeded, {}, buffer));
}

void CheckFragmentation(const PacketView& view, size_t mtu) {
  size_t data_size = 0;
  ForEachFragment(view, mtu, [&](Bytes bytes) {
    const PacketView fragment = ParsePacket(bytes);
    SHARDNAT_CHECK(fragment.IsValid() && bytes.size() <= std::max(mtu, packet::ipv4::kMinMtu));
    data_size += fragment.GetTransportBytes().size();
  });
  SHARDNAT_CHECK(data_size == view.GetTransportBytes().size());
}

void CheckTranslation(nat::Translator& translator, const PacketView& view, bool is_outbound) {
  if (nat::IsTtlExpired(view) ||
      view.kind == (is_outbound ? PacketKind::kEchoReply : PacketKind::kEchoRequest))
    return;
  packet::PacketBuffer bytes(view.bytes.begin(), view.bytes.end());
  if (is_outbound) {
    translator.TranslateOutbound(view, bytes, packet::kExampleVm);
  } else {
    translator.TranslateInbound(view, bytes, packet::kExampleVm);
  }
  const PacketView result = ParsePacket(bytes);
  SHARDNAT_CHECK(result.kind == view.kind);
  SHARDNAT_CHECK((is_outbound ? result.flow_source : result.flow_destination).address ==
                 packet::kExampleVm.address);
  SHARDNAT_CHECK(HasValidChecksums(bytes) || !HasValidChecksums(view.bytes));
  SHARDNAT_CHECK(view.kind == PacketKind::kIcmpError ||
                 AsStringView(result.GetPayload()) == AsStringView(view.GetPayload()));
}

void RunInput(FuzzInput input) {
  constexpr packet::ReassemblerSettings kSettings{
      .timeout = 500ms, .max_bytes_per_account = 2500, .max_total_bytes = 4000};
  packet::Reassembler reassembler(kSettings);
  nat::Translator translator({}, [](Ipv4Address, Ipv4Address) { return 1; });
  for (Time now; !input.IsEmpty(); now += input.TakeNumber<uint8_t>() * 1ms) {
    const packet::PacketBuffer bytes = input.TakePacket();
    PacketView view = ParsePacket(bytes);
    if (!view.IsValid()) continue;
    const auto mtu = input.TakeNumber<uint8_t>();
    const bool is_outbound = mtu % 2 == 0;
    CheckResponses(view);
    std::optional<packet::StoredPacket> whole;
    if (view.kind == PacketKind::kFragment) {
      CheckFragmentation(view, mtu);
      whole = reassembler.AddFragment(
          now, {static_cast<packet::FragmentAccount::Kind>(is_outbound)}, 0, view);
      reassembler.Poll(now);
      SHARDNAT_CHECK(reassembler.GetByteCount() <= kSettings.max_total_bytes);
      if (!whole) continue;
      view = whole->GetView();
    }
    CheckFragmentation(view, mtu);
    CheckTranslation(translator, view, is_outbound);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
