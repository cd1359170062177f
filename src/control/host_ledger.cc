#include "control/host_ledger.h"

#include <fmt/core.h>

#include <algorithm>

#include "control/state_file.h"

namespace tusker::control {
namespace {

constexpr std::string_view kClaimSuffix = ".claim";

// What one database holds beyond its entry in the ledger. Negative after a shrink.
struct Loan {
  int units = 0;
  int64_t bytes = 0;
  TUSKER_FIELDS(units, bytes)
};

std::string GetLedgerPath(const std::string& directory) { return directory + "/ledger"; }

std::string GetVersionPrefix(uint64_t version) { return fmt::format("{:016x}-", version); }

absl::Status WriteAtomically(io::Disk& disk, const std::string& path, const std::string& record) {
  const std::string temporary_path = path + ".new";
  TUSKER_ASSIGN_OR_RETURN(const auto file, disk.Open(temporary_path, {.create = true}));
  TUSKER_RETURN_IF_ERROR(file->Write(0, record));
  TUSKER_RETURN_IF_ERROR(file->Truncate(record.size()));
  return disk.Rename(temporary_path, path);
}

absl::StatusOr<Loan> SumOtherLoans(io::Disk& disk, const std::string& directory, uint64_t version,
                                   const std::string& own_name) {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListDirectory(directory));
  Loan total;
  for (const std::string& name : names) {
    if (name == own_name || !name.starts_with(GetVersionPrefix(version)) || !name.ends_with(kClaimSuffix))
      continue;
    TUSKER_ASSIGN_OR_RETURN(const Loan loan, LoadState<Loan>(fmt::format("{}/{}", directory, name), disk));
    total.units += loan.units;
    total.bytes += loan.bytes;
  }
  return total;
}

absl::Status WriteLedger(io::Disk& disk, const std::string& directory, const HostLedger& ledger) {
  const absl::StatusOr<std::vector<std::string>> names = disk.ListDirectory(directory);
  if (!names.ok()) TUSKER_RETURN_IF_ERROR(disk.CreateDirectories(directory));
  TUSKER_RETURN_IF_ERROR(WriteAtomically(disk, GetLedgerPath(directory), EncodeState(ledger)));
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (name.find(kClaimSuffix) != std::string::npos)
      disk.Remove(fmt::format("{}/{}", directory, name)).IgnoreError();
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status PublishHostLedger(io::Disk& disk, const std::string& directory, const HostLedger& ledger) {
  absl::Status status = WriteLedger(disk, directory, ledger);
  if (!status.ok()) disk.Remove(GetLedgerPath(directory)).IgnoreError();
  return status;
}

absl::StatusOr<int> ClaimUnits(io::Disk& disk, const std::string& directory, const UnitClaim& claim) {
  TUSKER_ASSIGN_OR_RETURN(const HostLedger ledger, LoadState<HostLedger>(GetLedgerPath(directory), disk));
  const auto found = std::ranges::find(ledger.entries, claim.database_id, &HostLedger::Entry::database_id);
  const HostLedger::Entry entry = found != ledger.entries.end() ? *found : HostLedger::Entry();
  const std::string name =
      fmt::format("{}{:016x}{}", GetVersionPrefix(ledger.version), claim.database_id, kClaimSuffix);
  const auto make_loan = [&](int units) {
    return Loan{std::max(units, entry.reserved_units) - entry.units,
                std::max(claim.scale.GetMemoryCapBytes(units), entry.reserved_bytes) - entry.bytes};
  };
  const auto find_size = [&](int max_units) -> absl::StatusOr<int> {
    TUSKER_ASSIGN_OR_RETURN(const Loan others, SumOtherLoans(disk, directory, ledger.version, name));
    // What it has returned since the ledger was written is no longer its own.
    const Loan held = make_loan(claim.held_units);
    int units = max_units;
    while (units > claim.held_units &&
           (make_loan(units).units > std::max(ledger.free_units - others.units, held.units) ||
            make_loan(units).bytes > std::max(ledger.free_bytes - others.bytes, held.bytes)))
      --units;
    return units;
  };
  const auto publish_size = [&](int units) {
    return WriteAtomically(disk, directory + "/" + name, EncodeState(make_loan(units)));
  };
  TUSKER_ASSIGN_OR_RETURN(const int planned_units, find_size(claim.requested_units));
  TUSKER_RETURN_IF_ERROR(publish_size(planned_units));
  TUSKER_ASSIGN_OR_RETURN(const int units, find_size(planned_units));
  if (units < planned_units) TUSKER_RETURN_IF_ERROR(publish_size(units));
  return units;
}

}  // namespace tusker::control
