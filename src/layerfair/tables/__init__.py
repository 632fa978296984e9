"""Read a member's table, pool statistics over all members, and derive features from them.

Reading and summarizing a table needs pandas: `pip install 'layerfair[tables]'`.
"""

from layerfair.protocol.statistics import StatisticsResult
from layerfair.tables.preprocessing import Preprocessing
from layerfair.tables.reading import read_table
from layerfair.tables.statistics_client import StatisticsClient

__all__ = ["Preprocessing", "StatisticsClient", "StatisticsResult", "read_table"]
