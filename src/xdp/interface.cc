#include "xdp/interface.h"

#include "base/status.h"

namespace shardnat::xdp {

absl::StatusOr<Interface> Interface::Open(const std::string& name, int queue_count, Filter filter) {
  ASSIGN_OR_RETURN(io::NetworkInterface device, io::NetworkInterface::Open(name));
  std::vector<std::unique_ptr<Port>> ports(queue_count);
  for (int index = 0; index < queue_count; ++index) {
    ASSIGN_OR_RETURN(ports[index], Port::Open(name, index));
    RETURN_IF_ERROR(filter.AddSocket(index, ports[index]->GetDescriptor()));
  }
  RETURN_IF_ERROR(filter.AttachTo(name));
  return Interface{std::move(device), std::move(ports), std::move(filter)};
}

}  // namespace shardnat::xdp
