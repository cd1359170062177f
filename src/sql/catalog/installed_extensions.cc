#include "sql/catalog/installed_extensions.h"

namespace tusker::sql {

std::vector<InstalledExtension> ListInstalledExtensions(const CatalogSnapshot& catalog) {
  // pg_dump leaves out an extension whose OID is below those of users' objects.
  static const auto* const plpgsql =
      new Extension{13559, "plpgsql", std::string(FindAvailableExtension("plpgsql")->description)};
  std::vector<InstalledExtension> extensions = {{plpgsql, catalog.FindSchema(kPgCatalogSchemaOid)}};
  for (const auto& [oid, schema] : catalog.GetSchemas()) {
    for (const Extension& extension : schema->extensions) extensions.push_back({&extension, schema.get()});
  }
  return extensions;
}

std::optional<InstalledExtension> FindInstalledExtension(const CatalogSnapshot& catalog,
                                                         std::string_view name) {
  for (const InstalledExtension& installed : ListInstalledExtensions(catalog)) {
    if (installed.extension->name == name) return installed;
  }
  return std::nullopt;
}

}  // namespace tusker::sql
