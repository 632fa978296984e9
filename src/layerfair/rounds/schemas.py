"""Look up the schema of a model version. It changes when the model is replaced."""

from layerfair.metadata import MetadataStore
from layerfair.rounds import keys
from layerfair.rounds.records import get_record
from layerfair.tensors import ModelSchema
from layerfair.tensors.schema_migration import split_buffer_layers


async def find_schema_version(metadata: MetadataStore, version: int) -> int:
    """Return the first version that has the same schema as `version`."""
    snapshot = await metadata.read(keys.build_range(keys.SCHEMAS, keys_only=True))
    versions = (int(keys.parse_last_part(entry.key)) for entry in snapshot.list(keys.SCHEMAS))
    return max((first for first in versions if first <= version), default=0)


async def read_schema(metadata: MetadataStore, schema_version: int) -> ModelSchema:
    key = keys.build_key(keys.SCHEMAS, schema_version)
    return split_buffer_layers(get_record(await metadata.read(key), key, ModelSchema))


def describe_replacement(schema_version: int) -> str:
    """Return the reason why an update for an earlier model is refused or rejected."""
    return (
        f"an administrator replaced the model in version {schema_version}; get the current model "
        "definition from the operator, fetch the latest version and train again"
    )
